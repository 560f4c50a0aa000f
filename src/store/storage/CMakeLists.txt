tarn_part(storage tarn_base)
