add_executable(bench_blobs main.cpp)
target_link_libraries(bench_blobs PRIVATE tarn_storage tarn_net)
