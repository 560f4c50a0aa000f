tarn_test(lookout tarn_lookout tarn_simworld)
