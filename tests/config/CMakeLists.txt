tarn_test(config tarn_config)
