if(NOT TARN_TESTS)
  return()  # It starts clusters with tests/support.
endif()
find_package(CLI11 REQUIRED)
tarn_bench(memory tarn::tarn tarn_test_support CLI11::CLI11)
target_compile_options(bench-memory PRIVATE -O3)
add_dependencies(bench-memory nightly)
