trafmat_add_library(client trafmat_capture trafmat_ingest trafmat_rpc Boost::url PkgConfig::xxhash
                    PkgConfig::zstd)
