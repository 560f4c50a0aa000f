tarn_example(heat)
