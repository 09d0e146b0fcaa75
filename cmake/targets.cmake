include(GoogleTest)

# Links executables with `static_libraries`, which spares them indirect calls and thread-local lookups
# (journal/cpu-per-operation.md), and shared objects with `shared_library`.
function(hlfs_link_statically target shared_library static_libraries)
  target_link_libraries(${target} PUBLIC
    "$<IF:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>,${static_libraries},${shared_library}>")
endfunction()

# Lets `target` and its dependents include the headers of the current directory as "NAME/FILE.h". The include directory
# holds only a link, so an include of a component that is not a dependency does not compile.
function(hlfs_export_headers target name)
  set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/include)
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${name} SYMBOLIC)
  target_include_directories(${target} PUBLIC ${include_directory})
endfunction()

# Defines the static library hlfs_NAME from the sources of the current directory. The remaining arguments are its
# dependencies.
function(hlfs_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  add_library(hlfs_${name} STATIC ${sources})
  hlfs_export_headers(hlfs_${name} ${name})
  foreach(dependency IN LISTS ARGN)
    if(dependency MATCHES "^hlfs_" AND NOT TARGET ${dependency})
      message(FATAL_ERROR "hlfs_${name} depends on ${dependency}, which is not in an earlier layer")
    endif()
  endforeach()
  target_link_libraries(hlfs_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest executable NAME_test from the *_test.cc files of the current directory.
function(hlfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 2400)
endfunction()
