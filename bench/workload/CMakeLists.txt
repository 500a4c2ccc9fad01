trafmat_add_library(workload trafmat_client trafmat_collector trafmat_server PkgConfig::highway
                    PkgConfig::xxhash)
target_include_directories(trafmat_workload PUBLIC ${PROJECT_SOURCE_DIR}/bench)
