if(TARN_PYTHON)
  tarn_python_test(python)
endif()
