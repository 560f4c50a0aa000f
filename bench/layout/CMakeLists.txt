tarn_bench(layout tarn_layout fmt::fmt)
target_include_directories(bench-layout PRIVATE ${PROJECT_SOURCE_DIR}/examples/nightly)
