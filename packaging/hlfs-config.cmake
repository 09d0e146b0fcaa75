# find_package(hlfs) defines the target hlfs::hlfs.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  set(hlfs_FOUND FALSE)
  set(hlfs_NOT_FOUND_MESSAGE "the hlfs headers contain coroutines and need clang 19: -DCMAKE_CXX_COMPILER=clang++-19")
  return()
endif()

include(CMakeFindDependencyMacro)
find_dependency(Boost 1.81)
find_dependency(fmt)
find_dependency(Protobuf)
include(${CMAKE_CURRENT_LIST_DIR}/hlfs-targets.cmake)
