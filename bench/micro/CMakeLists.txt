find_package(benchmark REQUIRED)

get_property(libraries GLOBAL PROPERTY TRAFMAT_LIBRARIES)
file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${libraries} trafmat_allocator benchmark::benchmark_main)
endforeach()
