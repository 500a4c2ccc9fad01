trafmat_add_library(anonymize trafmat_matrix OpenSSL::Crypto PkgConfig::highway)
