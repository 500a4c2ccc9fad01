trafmat_add_library(server trafmat_ingest trafmat_tile trafmat_evaluate trafmat_query Boost::url
                    PkgConfig::toml)
