add_executable(fault-copier copier.cpp)
target_link_libraries(fault-copier PRIVATE tarn::tarn fmt::fmt)
