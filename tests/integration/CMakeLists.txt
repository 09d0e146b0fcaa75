# One ctest entry for each pytest file. Debian's Python packages are visible only to Debian's interpreter.
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM name)
  add_test(NAME integration.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${test_file})
  set_tests_properties(integration.${name} PROPERTIES
    ENVIRONMENT "HLFS_BINARY=$<TARGET_FILE:hlfs>"
    LABELS integration
    PROCESSORS 2
    TIMEOUT 1200
  )
endforeach()
