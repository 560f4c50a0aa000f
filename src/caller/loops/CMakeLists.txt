tarn_part(loops tarn_worker tarn_failure_detector tarn_config OpenSSL::Crypto)
