# Tests of the checks themselves, to which a sanitizer adds nothing.
if(NOT TARN_SANITIZE)
  tarn_python_test(checks)
endif()
