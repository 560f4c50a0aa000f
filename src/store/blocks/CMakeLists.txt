tarn_part(blocks tarn_base tarn_blobs tarn_codec tarn_layout OpenSSL::Crypto)
