tarn_part(cost tarn_base)
