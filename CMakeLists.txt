cmake_minimum_required(VERSION 3.25)
project(trafmat VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

set(TRAFMAT_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
option(TRAFMAT_FUZZ "Build the libFuzzer targets in tests/fuzz" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers)
if(TRAFMAT_SANITIZERS)
  add_compile_options(-fsanitize=${TRAFMAT_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TRAFMAT_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/library.cmake)

# Each library depends only on earlier ones.
foreach(directory common matrix anonymize capture block protocol rpc control storage feed_protocol
                  ingest layers query server client collector)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench/workload)
add_subdirectory(src/cli)

add_subdirectory(web)

enable_testing()
add_subdirectory(tests)
add_subdirectory(bench/capture)
add_subdirectory(bench/micro)
add_subdirectory(packaging)
