tarn_part(loops tarn_worker tarn_lookout tarn_config OpenSSL::Crypto)
