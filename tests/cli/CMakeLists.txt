tarn_test(cli tarn_commands tarn_test_support)
