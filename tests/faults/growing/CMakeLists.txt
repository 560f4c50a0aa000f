add_executable(fault-grower grower.cpp)
target_link_libraries(fault-grower PRIVATE tarn::files fmt::fmt)
