set(generated_schema ${PROJECT_BINARY_DIR}/generated/tests/history/history.pb)
add_custom_command(
  OUTPUT ${generated_schema}.cc ${generated_schema}.h
  COMMAND protobuf::protoc --cpp_out ${PROJECT_BINARY_DIR}/generated -I ${PROJECT_SOURCE_DIR}
          ${CMAKE_CURRENT_SOURCE_DIR}/history.proto
  DEPENDS history.proto)

hlfs_add_library(history hlfs_common hlfs_proto)
target_sources(hlfs_history PRIVATE ${generated_schema}.cc)
target_include_directories(hlfs_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)

hlfs_add_test(history hlfs_history)

add_subdirectory(workload)
add_executable(history_tool tools/history_tool.cc)
target_link_libraries(history_tool PRIVATE hlfs_library hlfs_workload)
