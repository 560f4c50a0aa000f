# The throttle is built with the tests.
if(NOT TARN_TESTS)
  return()
endif()

add_custom_target(bench-budget ALL)
add_dependencies(bench-budget bench-uneven-disk)
