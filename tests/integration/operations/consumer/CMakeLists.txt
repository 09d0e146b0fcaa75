# An application outside the hlfs build; test_installation.py builds it against an installed prefix.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

find_package(hlfs 0.1 REQUIRED)
add_executable(consumer consumer.cc)
target_link_libraries(consumer PRIVATE hlfs::hlfs)
