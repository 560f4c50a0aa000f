tarn_test(exact tarn_exact)
