if(NOT TARN_TESTS)
  return()  # It starts clusters with tests/support.
endif()
find_package(CLI11 REQUIRED)
tarn_bench(users tarn::tarn tarn_test_support CLI11::CLI11)
add_dependencies(bench-users nightly nightly-reference)
