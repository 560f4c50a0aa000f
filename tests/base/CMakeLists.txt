tarn_test(base tarn_base)
