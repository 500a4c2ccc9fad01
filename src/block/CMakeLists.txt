trafmat_add_library(block trafmat_anonymize trafmat_matrix PkgConfig::highway PkgConfig::isal)
