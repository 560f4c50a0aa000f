tarn_bench(net tarn_net)
