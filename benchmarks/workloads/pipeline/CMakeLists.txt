add_executable(pipeline_load main.cc worker.cc)
