trafmat_add_library(query trafmat_log PkgConfig::xxhash)
