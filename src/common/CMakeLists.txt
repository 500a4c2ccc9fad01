trafmat_add_library(common absl::strings absl::time Boost::json fmt::fmt OpenSSL::SSL
                    PkgConfig::prometheus spdlog::spdlog Threads::Threads)
target_include_directories(trafmat_common PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(trafmat_common PUBLIC BOOST_ASIO_SEPARATE_COMPILATION
                           BOOST_BEAST_SEPARATE_COMPILATION TRAFMAT_VERSION="${PROJECT_VERSION}")
