tarn_part(recovery tarn_base)
