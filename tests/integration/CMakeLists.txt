# One ctest entry for each pytest file. Debian's Python packages are visible only to Debian's interpreter.
set(pytest /usr/bin/python3 -B -m pytest -q -p no:cacheprovider)
file(GLOB_RECURSE test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME integration.${name} COMMAND ${pytest} ${test_file})
  set_tests_properties(integration.${name} PROPERTIES
    ENVIRONMENT "HLFS_BINARY=$<TARGET_FILE:hlfs>"
    LABELS integration
    PROCESSORS 2
    TIMEOUT 2400
  )
  # The pipelines take too long under emulation.
  if(name MATCHES "^test_mount_" AND NOT name STREQUAL "test_mount_pipelines")
    add_test(NAME debian_kernel.${name}
      COMMAND ${PROJECT_SOURCE_DIR}/scripts/run-on-debian-kernel ${pytest} -m "not native_only" ${test_file})
    set_tests_properties(debian_kernel.${name} PROPERTIES
      ENVIRONMENT "HLFS_BINARY=$<TARGET_FILE:hlfs>;HLFS_WIDE_DIRECTORIES=0"
      LABELS integration
      TIMEOUT 7200
    )
  endif()
endforeach()

# The longest files start first.
list(APPEND long_tests faults_disks faults_membership faults_processes faults_resources mount_coherence mount_pipelines
     damaged_state former_members mount_concurrent_content mount_isolation mount_lifecycle mount_moved_directories
     operator_commands restarts server_replacement workflow_benchmark)
list(TRANSFORM long_tests PREPEND integration.test_)
set_tests_properties(${long_tests} PROPERTIES COST 1000)
# Its 3,000 threads would starve concurrent tests.
set_tests_properties(integration.test_contended_file_lock PROPERTIES RUN_SERIAL ON)

# Programs without a sanitizer's runtime load these libraries too.
foreach(library slow_initialization slow_thread_creation stopped_clocks wall_clock_offset)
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
