tarn_test(catalog tarn_catalog)
