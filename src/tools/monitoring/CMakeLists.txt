find_package(prometheus-cpp CONFIG REQUIRED)
hlfs_add_library(monitoring hlfs_admin hlfs_network prometheus-cpp::core)

# The files of the status page become string literals in the program.
foreach(extension html css js)
  file(READ page/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/dashboard.${extension})
endforeach()
configure_file(page/page_files.h.in ${PROJECT_BINARY_DIR}/generated/monitoring/page_files.h @ONLY)
