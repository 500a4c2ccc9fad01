trafmat_add_library(storage trafmat_protocol PkgConfig::xxhash)
