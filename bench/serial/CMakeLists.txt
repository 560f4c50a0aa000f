tarn_bench(serial tarn::tarn)
target_compile_options(bench-serial PRIVATE -O3)
