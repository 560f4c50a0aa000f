add_executable(bench-exact main.cpp)
target_link_libraries(bench-exact PRIVATE tarn_exact fmt::fmt)
