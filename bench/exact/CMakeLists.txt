add_executable(bench_exact main.cpp)
target_link_libraries(bench_exact PRIVATE tarn_exact fmt::fmt)
