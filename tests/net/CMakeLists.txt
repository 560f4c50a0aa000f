tarn_test(net tarn_net tarn_simworld)
