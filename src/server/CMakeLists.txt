trafmat_add_library(server trafmat_ingest trafmat_query Boost::url
                    PkgConfig::toml trafmat_console_assets)
