tarn_test(net tarn_net)
