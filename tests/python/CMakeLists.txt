# A library built with sanitizers can't be loaded into a plain interpreter.
if(TARN_PYTHON AND NOT TARN_SANITIZE)
  tarn_python_test(python)
endif()
