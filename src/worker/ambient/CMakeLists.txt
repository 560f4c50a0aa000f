tarn_part(ambient tarn_globals)
