if(NOT TARN_TESTS)
  return()  # It starts clusters with tests/support.
endif()
find_package(CLI11 REQUIRED)
tarn_bench(scale tarn::tarn tarn_test_support CLI11::CLI11 nlohmann_json::nlohmann_json)
add_dependencies(bench-scale nightly nightly-reference)
