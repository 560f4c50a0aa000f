tarn_part(process_state tarn_ambient)
