tarn_part(storage tarn_base tarn_os)
