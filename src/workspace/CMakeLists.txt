tarn_part(workspace tarn_layout tarn_store tarn_codec tarn_exact)
