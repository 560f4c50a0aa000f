tarn_test(layout tarn_layout)
