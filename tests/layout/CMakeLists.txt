tarn_test(layout tarn_layout tarn_catalog)
