tarn_part(ambient tarn_globals tarn_exact)
