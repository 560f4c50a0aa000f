tarn_test(simulator tarn_simulator)
