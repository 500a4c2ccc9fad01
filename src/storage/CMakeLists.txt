trafmat_add_library(storage trafmat_protocol absl::btree PkgConfig::xxhash)
