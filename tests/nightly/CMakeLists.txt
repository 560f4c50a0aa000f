add_executable(nightly-reference ${PROJECT_SOURCE_DIR}/bench/nightly/reference.cpp)
target_include_directories(nightly-reference PRIVATE ${PROJECT_SOURCE_DIR}/examples/nightly)
target_compile_options(nightly-reference PRIVATE -O3 -Wno-unknown-pragmas)
# It is the source of the right answers, and builds alone with OpenMP, so it is not linted.
set_target_properties(nightly-reference PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

tarn_test(nightly tarn_test_support)
add_dependencies(nightly_test nightly nightly-reference)
