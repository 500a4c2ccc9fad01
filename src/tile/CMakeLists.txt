trafmat_add_library(tile trafmat_block trafmat_log trafmat_matrix PkgConfig::xxhash)
