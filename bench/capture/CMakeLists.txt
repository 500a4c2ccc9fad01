add_executable(packet_sender EXCLUDE_FROM_ALL packet_sender.cc)
target_link_libraries(packet_sender PRIVATE trafmat_common)

pkg_check_modules(xdp QUIET IMPORTED_TARGET libxdp libbpf)
if(xdp_FOUND)
  add_executable(xdp_receiver EXCLUDE_FROM_ALL xdp_receiver.cc)
  target_link_libraries(xdp_receiver PRIVATE trafmat_capture PkgConfig::xdp)
endif()
