tarn_part(blobs tarn_storage)
