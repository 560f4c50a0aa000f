tarn_part(codec tarn_base)
