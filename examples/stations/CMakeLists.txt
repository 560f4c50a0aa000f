tarn_example(stations)
