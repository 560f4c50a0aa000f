tarn_test(storage tarn_storage tarn_simworld)
