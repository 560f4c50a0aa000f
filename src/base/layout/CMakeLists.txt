tarn_part(layout tarn_base)
