file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fault-caller ${sources})
target_link_libraries(fault-caller PRIVATE tarn::tarn tarn_fault_record)
target_compile_options(fault-caller PRIVATE -O3)  # As `tarn c++` does, so that bodies are vectorised.
