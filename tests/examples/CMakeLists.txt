tarn_python_test(examples)
