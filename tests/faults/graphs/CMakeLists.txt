tarn_test(graph_faults tarn_faults absl::strings nlohmann_json::nlohmann_json)
target_compile_definitions(graph_faults_test PRIVATE
  TARN_PYTHON="${Python_EXECUTABLE}" TARN_PYTHON_PATH="${PROJECT_BINARY_DIR}/lib/python"
  TARN_GRAPHS_CALLER="${CMAKE_CURRENT_SOURCE_DIR}/caller.py"
  TARN_RIVAL="${CMAKE_CURRENT_SOURCE_DIR}/rival.py")
