tarn_part(workspace tarn_layout tarn_store tarn_storage tarn_codec tarn_exact tarn_os)
