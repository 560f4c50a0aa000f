tarn_test(files tarn_files tarn_labels)
tarn_python_test(files)
