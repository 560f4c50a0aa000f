tarn_part(os tarn_base)
