add_executable(bench-placement main.cpp workload.cpp stalls.cpp)
target_include_directories(bench-placement PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(bench-placement PRIVATE tarn::tarn)
target_compile_options(bench-placement PRIVATE -O3)

add_executable(bench-placement-deciding deciding.cpp)
target_include_directories(bench-placement-deciding PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(bench-placement-deciding PRIVATE tarn_placement)

add_executable(bench-placement-switch switch.cpp)
target_link_libraries(bench-placement-switch PRIVATE tarn_base)
