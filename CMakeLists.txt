cmake_minimum_required(VERSION 3.25)
project(hlfs VERSION 0.4.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "hlfs requires clang 19 or later: g++ 12 miscompiles coroutines")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
add_link_options(-fuse-ld=lld-19)

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

include(cmake/targets.cmake)

# The layers. A component may depend only on those before it.
add_subdirectory(proto)
foreach(component
    base/common base/runtime
    protocol/rpc protocol/layout protocol/cluster_map protocol/routing
    store/storage store/raft store/replication
    platform/event_loop platform/network platform/disk platform/config
    clients/client clients/library clients/transfer clients/fuse clients/python
    server/shard server/transaction server/namespace server/rebalance server/snapshot
    server/map_service server/identity server/daemon
    tools/admin tools/fsck tools/bench tools/monitoring tools/cli)
  add_subdirectory(src/${component})
endforeach()
add_subdirectory(packaging)

option(BUILD_TESTING "Build the tests and the benchmark programs" ON)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  enable_testing()
  file(GLOB test_directories CONFIGURE_DEPENDS tests/unit/*/CMakeLists.txt benchmarks/*/CMakeLists.txt)
  list(TRANSFORM test_directories REPLACE "/CMakeLists.txt$" "")
  foreach(directory tests/simulator tests/history tests/simulation tests/fuzz tests/integration ${test_directories})
    add_subdirectory(${directory})
  endforeach()
endif()

# Link-time optimization of the metadata path, for the hlfs binary only (journal/cpu-per-operation.md). The objects also
# hold ordinary code, which the tests link in far less time.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  foreach(component client common daemon disk event_loop layout namespace network proto raft replication routing rpc
      runtime shard storage transaction)
    target_compile_options(hlfs_${component} PRIVATE -flto=thin -ffat-lto-objects)
  endforeach()
  target_link_options(hlfs PRIVATE -Wl,--fat-lto-objects -Wl,--thinlto-cache-dir=${PROJECT_BINARY_DIR}/thinlto
    -Wl,--thinlto-cache-policy=cache_size_bytes=512m)
endif()
