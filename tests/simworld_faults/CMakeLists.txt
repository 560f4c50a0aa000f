tarn_test(simworld tarn_simworld)
