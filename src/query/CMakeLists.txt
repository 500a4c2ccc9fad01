trafmat_add_library(query trafmat_evaluate trafmat_log PkgConfig::xxhash)
