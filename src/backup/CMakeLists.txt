tarn_part(backup tarn_os tarn_store)
