tarn_test(resident tarn_resident)

# Only the plugin for g++ has the passes, and with a sanitizer no body is pure.
if(NOT TARN_SANITIZE AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(check ${TARN_TEST_LAUNCHER} ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/rows/check.py
            --build ${PROJECT_BINARY_DIR})
  add_test(NAME bodies.rows COMMAND ${check})
  add_test(NAME resident.many_rows COMMAND ${check} --first 200 --bodies 2000 --jobs 8)
  add_test(NAME resident.planted_mistakes COMMAND ${check} --plant --bodies 2000 --jobs 8)
  set_tests_properties(bodies.rows PROPERTIES TIMEOUT 900)
  set_tests_properties(resident.many_rows resident.planted_mistakes PROPERTIES TIMEOUT 5400)
endif()
