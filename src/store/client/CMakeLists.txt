tarn_part(store tarn_base tarn_blocks tarn_catalog tarn_storage)
