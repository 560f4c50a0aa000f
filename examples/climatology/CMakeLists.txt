tarn_example(climatology)
