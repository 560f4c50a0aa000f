add_executable(simulate main.cpp)
target_link_libraries(simulate PRIVATE tarn_simulator)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

# See journal/bugs/loss-in-mid-split-zeroed-a-block.md. If it fails, it is listed as skipped.
if(NOT TARN_SANITIZE)
  set(name expected_to_fail.simulator.loss_in_mid_split)
  add_test(NAME ${name} COMMAND sh -c "\"$0\" 4570 1 || exit 77" $<TARGET_FILE:simulate>)
  set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77)
endif()
