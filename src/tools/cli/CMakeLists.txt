file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(hlfs ${sources})
hlfs_export_headers(hlfs cli)
set_source_files_properties(command.cc PROPERTIES COMPILE_DEFINITIONS HLFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(hlfs PRIVATE
  hlfs_admin
  hlfs_bench
  hlfs_config
  hlfs_daemon
  hlfs_disk
  hlfs_fsck
  hlfs_fuse
  hlfs_monitoring
  hlfs_transfer
)

# A sanitizer replaces the allocator itself.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(hlfs PRIVATE libjemalloc_pic.a)
endif()
