tarn_part(catalog tarn_base tarn_blocks tarn_replication)
