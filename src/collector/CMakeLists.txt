trafmat_add_library(collector trafmat_capture trafmat_feed_protocol PkgConfig::xxhash
                    PkgConfig::zstd)
