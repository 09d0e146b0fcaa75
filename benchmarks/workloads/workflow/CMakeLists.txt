# Uses only the header common/time.h of hlfs, so the programs run beside any file system.
add_library(workflow STATIC archive.cc call_queue.cc control_directory.cc distributions.cc load_process.cc
  problem_log.cc recorder.cc sample_tree.cc shared_tree.cc worker.cc)
hlfs_export_headers(workflow workflow)
target_link_libraries(workflow PUBLIC hlfs_common)

add_executable(workflow_load main.cc)
target_link_libraries(workflow_load PRIVATE workflow)
add_executable(echo_probe echo_probe.cc)
target_link_libraries(echo_probe PRIVATE workflow)
