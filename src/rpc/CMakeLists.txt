trafmat_add_library(rpc trafmat_common OpenSSL::SSL PkgConfig::xxhash)
