trafmat_add_library(workload trafmat_client trafmat_server PkgConfig::highway PkgConfig::xxhash)
