tarn_example(histogram)
