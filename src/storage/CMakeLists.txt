trafmat_add_library(storage trafmat_block trafmat_control trafmat_protocol absl::btree
                    PkgConfig::xxhash)
