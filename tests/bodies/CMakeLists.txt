# With a sanitizer, the compiler makes other code of a body, and takes several times as long.
if(NOT TARN_SANITIZE)
  add_test(NAME bodies.drawn COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --build ${PROJECT_BINARY_DIR})
  add_test(NAME bodies.drawn_in_lots
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --build ${PROJECT_BINARY_DIR} --lots --flags=-O2)
  add_test(NAME bodies.drawn_with_tiny_thresholds
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --build ${PROJECT_BINARY_DIR} patchy --seeds 4
                   --thresholds 6 --flags=-O2)
  set_tests_properties(bodies.drawn bodies.drawn_in_lots bodies.drawn_with_tiny_thresholds
                       PROPERTIES TIMEOUT 900 ENVIRONMENT PYTHON=${Python_EXECUTABLE})
  set_tests_properties(bodies.drawn_in_lots PROPERTIES LABELS long)
endif()
