# The reference is built with the tests.
if(NOT TARN_TESTS)
  return()
endif()

add_library(bench-uneven-disk MODULE disk.cpp)
set_target_properties(bench-uneven-disk PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY
                                                             ${PROJECT_BINARY_DIR}/bin)
add_dependencies(bench-uneven-disk bench-placement-switch nightly nightly-reference)
