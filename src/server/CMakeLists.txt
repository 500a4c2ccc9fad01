trafmat_add_library(server trafmat_part trafmat_ingest trafmat_explore Boost::url
                    PkgConfig::toml trafmat_console_assets)
