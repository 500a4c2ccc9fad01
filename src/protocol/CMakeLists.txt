file(GLOB definitions CONFIGURE_DEPENDS *.proto)
set(output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})

trafmat_add_library(protocol trafmat_common protobuf::libprotobuf)
target_include_directories(trafmat_protocol SYSTEM PUBLIC ${output_directory})

foreach(definition ${definitions})
  cmake_path(GET definition STEM name)
  set(outputs ${output_directory}/protocol/${name}.pb.cc ${output_directory}/protocol/${name}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${definition}
    DEPENDS ${definition})
  target_sources(trafmat_protocol PRIVATE ${outputs})
endforeach()
