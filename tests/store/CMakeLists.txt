tarn_test(store tarn_store tarn_server tarn_simworld)
