if(TARN_PYTHON)
  tarn_python_test(manual)
endif()
