tarn_part(loops tarn_worker tarn_config OpenSSL::Crypto)
