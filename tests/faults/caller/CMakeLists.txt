file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fault-caller ${sources})
target_link_libraries(fault-caller PRIVATE tarn::tarn tarn_fault_record)
