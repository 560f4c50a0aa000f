tarn_test(history tarn_history tarn_simworld)
