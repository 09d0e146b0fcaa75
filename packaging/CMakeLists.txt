# What `cmake --install` and the Debian package contain. src/clients/python installs the Python package.
include(CMakePackageConfigHelpers)

# libhlfs.so: the client library and the components that its headers include.
set(public_components client common layout library routing rpc runtime)
list(TRANSFORM public_components REPLACE ".+" "$<TARGET_OBJECTS:hlfs_\\0>" OUTPUT_VARIABLE public_objects)
add_library(hlfs_shared SHARED ${public_objects} $<TARGET_OBJECTS:hlfs_proto>)
target_link_libraries(hlfs_shared PRIVATE hlfs_library INTERFACE Boost::headers fmt::fmt protobuf::libprotobuf)
target_link_options(hlfs_shared PRIVATE -Wl,--as-needed)
target_compile_features(hlfs_shared INTERFACE cxx_std_20)
set_target_properties(hlfs_shared PROPERTIES
  OUTPUT_NAME hlfs EXPORT_NAME hlfs SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

install(TARGETS hlfs_shared EXPORT hlfs-targets INCLUDES DESTINATION include/hlfs)
list(TRANSFORM public_components REPLACE ".+" "$<TARGET_PROPERTY:hlfs_\\0,SOURCE_DIR>" OUTPUT_VARIABLE header_directories)
install(DIRECTORY ${header_directories} ${PROJECT_BINARY_DIR}/generated/proto
  DESTINATION include/hlfs FILES_MATCHING PATTERN *.h)
install(FILES ../src/platform/event_loop/event_loop.h DESTINATION include/hlfs/event_loop)
install(EXPORT hlfs-targets NAMESPACE hlfs:: DESTINATION lib/cmake/hlfs)
write_basic_package_version_file(hlfs-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES hlfs-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/hlfs-config-version.cmake DESTINATION lib/cmake/hlfs)

add_custom_command(OUTPUT hlfs.bash COMMAND hlfs completion > hlfs.bash DEPENDS hlfs)
add_custom_target(installed_files ALL DEPENDS hlfs.bash hlfs hlfs_python hlfs_shared)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/hlfs.bash DESTINATION share/bash-completion/completions RENAME hlfs)
install(TARGETS hlfs)
install(PROGRAMS mount.hlfs DESTINATION sbin)
# A remount without an fstab entry selects the helper by the type in the mount table.
install(PROGRAMS mount.hlfs DESTINATION sbin RENAME mount.fuse.hlfs)
install(FILES hlfs-server@.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME hlfs.conf)
install(FILES prometheus-alerts.yml DESTINATION share/hlfs)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/hlfs)
install(DIRECTORY ../docs DESTINATION share/doc/hlfs)
# The binary contains these libraries.
foreach(library jemalloc protobuf rocksdb)
  install(FILES /usr/share/doc/lib${library}-dev/copyright DESTINATION share/doc/hlfs/licenses RENAME ${library})
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The hlfs maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed file system with no metadata server")
set(CPACK_PACKAGE_DESCRIPTION
  "The server, the FUSE mount, the command-line tool, the C++ library\nand the Python package of the hash-layout file system.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3 (>= 3.14), systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "python3-fsspec, clang-19, libboost1.81-dev, libexpected-dev, libfmt-dev, libprotobuf-dev")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
