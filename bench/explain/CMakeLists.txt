# It builds the bed that it runs on.
if(TARN_TESTS)
  add_custom_target(bench-explain ALL)
  add_dependencies(bench-explain bench-uneven-disk)
endif()
