file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(output ${PROJECT_BINARY_DIR}/generated/proto/${stem}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc --cpp_out ${PROJECT_BINARY_DIR}/generated -I ${PROJECT_SOURCE_DIR} ${schema}
    DEPENDS ${schema})
  list(APPEND sources ${output}.cc)
endforeach()
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
add_library(hlfs_proto STATIC ${sources})
target_include_directories(hlfs_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
hlfs_link_statically(hlfs_proto protobuf::libprotobuf libprotobuf.a)
