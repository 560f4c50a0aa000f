# Stands in for libtarn.so, whose own globals must lie outside the executable.
add_library(globals_runtime SHARED program/runtime.cpp)
target_link_libraries(globals_runtime PRIVATE tarn_globals)

add_library(globals_threaded SHARED program/threaded_library.cpp)
add_library(globals_library SHARED program/library.cpp)
target_compile_definitions(globals_library PRIVATE EDITION=1)
add_library(globals_library_rebuilt SHARED program/library.cpp)
target_compile_definitions(globals_library_rebuilt PRIVATE EDITION=2)
set_target_properties(globals_library_rebuilt PROPERTIES OUTPUT_NAME globals_library
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/rebuilt)

# In this order, the libraries' initialisers run before the runtime's.
add_executable(globals_program program/program.cpp)
target_link_libraries(globals_program PRIVATE globals_runtime globals_library globals_threaded
                                              tarn_globals_link)
set_target_properties(globals_runtime globals_library globals_threaded globals_program PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

tarn_test(globals)
add_dependencies(globals_test globals_program globals_library_rebuilt)
target_compile_definitions(globals_test PRIVATE PROGRAM="$<TARGET_FILE:globals_program>"
                           REBUILT="$<TARGET_FILE_DIR:globals_library_rebuilt>")
