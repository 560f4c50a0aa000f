tarn_part(blocks tarn_base tarn_codec)
