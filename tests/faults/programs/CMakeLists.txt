add_executable(fault-check check.cpp)
target_link_libraries(fault-check PRIVATE tarn_fault_record)

add_executable(fault-test test.cpp)
target_link_libraries(fault-test PRIVATE tarn_faults)
