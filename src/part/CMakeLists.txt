trafmat_add_library(part trafmat_block trafmat_log PkgConfig::xxhash)
