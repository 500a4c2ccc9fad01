trafmat_add_library(control trafmat_rpc trafmat_protocol absl::flat_hash_map absl::flat_hash_set
                    absl::random_random absl::strings PkgConfig::zstd)
