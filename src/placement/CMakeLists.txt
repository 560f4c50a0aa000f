tarn_part(placement tarn_base)
