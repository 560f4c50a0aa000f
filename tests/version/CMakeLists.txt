tarn_python_test(version)
