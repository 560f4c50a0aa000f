tarn_part(placement tarn_layout)
