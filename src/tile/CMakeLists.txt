trafmat_add_library(tile trafmat_block trafmat_log trafmat_part trafmat_matrix PkgConfig::xxhash)
