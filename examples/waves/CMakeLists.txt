tarn_example(waves)
