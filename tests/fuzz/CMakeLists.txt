# Each NAME_fuzzer.cc builds one libFuzzer executable. The target `fuzzers` builds all of them, and
# `ctest -L fuzz` runs each for TRAFMAT_FUZZ_SECONDS.
set(TRAFMAT_FUZZ_SECONDS 20 CACHE STRING "How long ctest runs each fuzzer")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source} fuzz_target.cc)
  target_include_directories(${name} PRIVATE ..)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  add_test(NAME ${name} COMMAND ${name} -max_total_time=${TRAFMAT_FUZZ_SECONDS} -max_len=32768
                                -len_control=0)
  set_tests_properties(${name} PROPERTIES LABELS fuzz)
endforeach()

foreach(name capture_fuzzer ipfix_fuzzer sflow_fuzzer)
  target_sources(${name} PRIVATE ../support/capture_samples.cc)
  target_link_libraries(${name} PRIVATE trafmat_capture ZLIB::ZLIB)
endforeach()
target_link_libraries(frame_fuzzer PRIVATE trafmat_block)
target_link_libraries(layer_fuzzer PRIVATE trafmat_block)
target_link_libraries(manifest_fuzzer PRIVATE trafmat_part)
target_link_libraries(part_fuzzer PRIVATE trafmat_block)
target_sources(segment_fuzzer PRIVATE ../support/test_utilities.cc)
target_link_libraries(segment_fuzzer PRIVATE trafmat_storage GTest::gtest)
