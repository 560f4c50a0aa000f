tarn_test(base tarn_base tarn_os tarn_test_support)
