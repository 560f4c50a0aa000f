tarn_bench(blobs tarn_storage tarn_net)
