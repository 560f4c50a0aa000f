add_executable(bench-net main.cpp)
target_link_libraries(bench-net PRIVATE tarn_net)
