trafmat_add_library(query trafmat_layers absl::flat_hash_map PkgConfig::xxhash PkgConfig::zstd)
