tarn_test(scale tarn_test_support nlohmann_json::nlohmann_json)
target_compile_definitions(scale_test PRIVATE
  FIRST_PROGRAM="$<TARGET_FILE:first-program>"
  FIRST_PROGRAM_OUTPUT="${PROJECT_SOURCE_DIR}/tests/library/programs/first_program.out")
add_dependencies(scale_test first-program nightly)
