# The sanitizers replace malloc themselves.
add_library(trafmat_allocator OBJECT allocator.cc)
if(NOT TRAFMAT_SANITIZERS)
  target_link_libraries(trafmat_allocator PUBLIC PkgConfig::jemalloc)
  target_link_options(trafmat_allocator PUBLIC LINKER:--export-dynamic-symbol=malloc_conf)
endif()

get_property(libraries GLOBAL PROPERTY TRAFMAT_LIBRARIES)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/allocator\\.cc$")
add_executable(trafmat ${sources})
target_link_libraries(trafmat PRIVATE ${libraries} trafmat_allocator CLI11::CLI11)
set_target_properties(trafmat PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
