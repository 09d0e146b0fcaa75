# Assembles the Python package in the build directory: PYTHONPATH=build/release/python.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the hlfs package is built for")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_root ${PROJECT_BINARY_DIR}/python)
Python_add_library(hlfs_python MODULE WITH_SOABI copy_binding.cc native_module.cc positioned_file.cc)
target_link_libraries(hlfs_python PRIVATE hlfs_transfer pybind11::headers -Wl,--exclude-libs,ALL -Wl,--as-needed)
set_target_properties(hlfs_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_root}/hlfs CXX_VISIBILITY_PRESET hidden)

file(GLOB package_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/python/hlfs/*.py* ${PROJECT_SOURCE_DIR}/python/hlfs/py.typed)
file(MAKE_DIRECTORY ${package_root}/hlfs)
foreach(package_file IN LISTS package_files)
  cmake_path(GET package_file FILENAME file_name)
  file(CREATE_LINK ${package_file} ${package_root}/hlfs/${file_name} SYMBOLIC)
endforeach()

# The entry point makes hlfs:// URLs work without `import hlfs`.
set(metadata_directory ${package_root}/hlfs-${PROJECT_VERSION}.dist-info)
file(WRITE ${metadata_directory}/METADATA "Metadata-Version: 2.1\nName: hlfs\nVersion: ${PROJECT_VERSION}\n")
file(WRITE ${metadata_directory}/entry_points.txt "[fsspec.specs]\nhlfs = hlfs.filesystem:HlfsFileSystem\n")

# Debian searches this directory under both /usr and /usr/local.
set(HLFS_PYTHON_DIRECTORY lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/dist-packages
  CACHE STRING "Where the Python package is installed")
install(TARGETS hlfs_python LIBRARY DESTINATION ${HLFS_PYTHON_DIRECTORY}/hlfs)
install(FILES ${package_files} DESTINATION ${HLFS_PYTHON_DIRECTORY}/hlfs)
install(DIRECTORY ${metadata_directory} DESTINATION ${HLFS_PYTHON_DIRECTORY})
