tarn_part(replication tarn_base tarn_storage)
