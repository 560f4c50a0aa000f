add_executable(bench-replication main.cpp)
target_link_libraries(bench-replication PRIVATE tarn_replication tarn_net)
