trafmat_add_library(workload trafmat_common PkgConfig::highway)
