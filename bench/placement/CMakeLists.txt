add_executable(bench-placement main.cpp workload.cpp stalls.cpp)
target_include_directories(bench-placement PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(bench-placement PRIVATE tarn::tarn)
target_compile_options(bench-placement PRIVATE -O3)

# The nightly run with a cheaper column and a dearer one. Only the case `choices` builds them.
set(nightly ${PROJECT_SOURCE_DIR}/examples/nightly)
foreach(rounds 20 2000)
  set(variant bench-placement-nightly-${rounds})
  add_executable(${variant} EXCLUDE_FROM_ALL ${nightly}/main.cpp ${nightly}/cycle.cpp)
  target_link_libraries(${variant} PRIVATE tarn::tarn)
  target_compile_options(${variant} PRIVATE -O3)
  target_compile_definitions(${variant} PRIVATE NIGHTLY_COLUMN_ROUNDS=${rounds}
                                                TARN_VERSION="${PROJECT_VERSION}")
endforeach()

add_executable(bench-placement-deciding deciding.cpp)
target_include_directories(bench-placement-deciding PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(bench-placement-deciding PRIVATE tarn_placement)

add_executable(bench-placement-switch switch.cpp)
target_link_libraries(bench-placement-switch PRIVATE tarn_base)
