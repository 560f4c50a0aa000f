add_executable(probe-worker programs/probe_worker.cpp)
target_include_directories(probe-worker PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(probe-worker PRIVATE tarn_net tarn_os absl::strings)
set_target_properties(probe-worker PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

tarn_test(node tarn_node tarn_commands tarn_test_support tarn_simworld)
target_compile_definitions(node_test PRIVATE PROBE_WORKER="$<TARGET_FILE:probe-worker>")
add_dependencies(node_test probe-worker)
