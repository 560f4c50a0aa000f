tarn_part(catalog tarn_base)
