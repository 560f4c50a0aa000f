# Stands in for libtarn.so, whose own globals must lie outside the executable.
add_library(globals_runtime SHARED program/runtime.cpp)
target_link_libraries(globals_runtime PRIVATE tarn_globals)

add_executable(globals_program program/program.cpp)
target_link_libraries(globals_program PRIVATE globals_runtime tarn_globals_link)
set_target_properties(globals_runtime globals_program PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

tarn_test(globals)
add_dependencies(globals_test globals_program)
target_compile_definitions(globals_test PRIVATE PROGRAM="$<TARGET_FILE:globals_program>")
