# tests/pool/run_pool.py runs the integration tests on this machine. These entries repeat the mount's tests on Debian's
# kernel, except the pipelines, which take too long under emulation.
file(GLOB_RECURSE test_files CONFIGURE_DEPENDS test_mount_*.py)
list(FILTER test_files EXCLUDE REGEX "/test_mount_pipelines.py$")
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME debian_kernel.${name} COMMAND ${PROJECT_SOURCE_DIR}/scripts/run-on-debian-kernel
    /usr/bin/python3 -B -m pytest -q -p no:cacheprovider -m "not native_only" ${test_file})
  set_tests_properties(debian_kernel.${name} PROPERTIES
    ENVIRONMENT "HLFS_BINARY=$<TARGET_FILE:hlfs>;HLFS_WIDE_DIRECTORIES=0"
    TIMEOUT 7200
  )
endforeach()

# Programs without a sanitizer's runtime load these libraries too.
foreach(library checked_thread_detachment nfs4_acl slow_initialization slow_thread_creation stopped_clocks
    wall_clock_offset)
  add_library(${library} MODULE programs/${library}.cc)
  target_compile_options(${library} PRIVATE -fno-sanitize=all)
  target_link_options(${library} PRIVATE -fno-sanitize=all)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

# test_installation.py builds this program against the installed files. This target gives it a compile command for lint.
add_library(consumer OBJECT EXCLUDE_FROM_ALL operations/consumer/consumer.cc)
target_link_libraries(consumer PRIVATE hlfs_library)

add_executable(library_process programs/library_process.cc)
target_link_libraries(library_process PRIVATE hlfs_library)
