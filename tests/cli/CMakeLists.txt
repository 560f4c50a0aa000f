tarn_test(cli tarn_commands tarn_store tarn_test_support)
