tarn_example(smooth)
