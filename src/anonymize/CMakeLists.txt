trafmat_add_library(anonymize trafmat_common OpenSSL::Crypto PkgConfig::highway)
