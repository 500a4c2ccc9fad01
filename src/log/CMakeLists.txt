trafmat_add_library(log trafmat_cluster trafmat_storage PkgConfig::xxhash)
