# trafmat_add_library(NAME [DEPENDENCY...]) builds the current directory's sources as trafmat_NAME.
function(trafmat_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(trafmat_${name} STATIC ${sources})
  target_link_libraries(trafmat_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY TRAFMAT_LIBRARIES trafmat_${name})
endfunction()
