tarn_example(search)
