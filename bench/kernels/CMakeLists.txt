tarn_bench(kernels tarn::tarn fmt::fmt)
target_compile_options(bench-kernels PRIVATE -O3)
target_compile_definitions(bench-kernels PRIVATE
  FIRST_PROGRAM="${PROJECT_SOURCE_DIR}/tests/library/programs/first_program.cpp")
