find_package(GTest REQUIRED)
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
include(GoogleTest)

# Each directory builds one executable from its *.cc files and tests/support: unit/storage/log
# builds storage_log_test.
get_property(libraries GLOBAL PROPERTY TRAFMAT_LIBRARIES)
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cc)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC .)
target_link_libraries(test_support PUBLIC ${libraries} GTest::gmock ${RAPIDCHECK_LIBRARY}
                      ${GRAPHBLAS_LIBRARY} ZLIB::ZLIB)
target_compile_definitions(test_support PUBLIC
                           TRAFMAT_BINARY="${PROJECT_BINARY_DIR}/trafmat"
                           TRAFMAT_SHARED_DIRECTORY="${PROJECT_SOURCE_DIR}/../shared"
                           TRAFMAT_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

file(GLOB_RECURSE directories CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cc)
list(TRANSFORM directories REPLACE "/[^/]*$" "")
list(REMOVE_DUPLICATES directories)
if(TRAFMAT_SANITIZERS)
  # It replaces functions of the C library that the sanitizers intercept.
  list(REMOVE_ITEM directories simulation/cluster)
endif()
foreach(directory ${directories})
  string(REGEX REPLACE "^unit/" "" name ${directory})
  string(REPLACE "/" "_" name ${name})
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE test_support GTest::gmock_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       NO_PRETTY_VALUES PROPERTIES TIMEOUT 900 LABELS ${name})
endforeach()

add_executable(trafmat_other_release compatibility/other_release.cc)
target_link_libraries(trafmat_other_release PRIVATE trafmat_commands trafmat_allocator)

if(TRAFMAT_FUZZ)
  add_subdirectory(fuzz)
endif()
