tarn_part(loops tarn_recovery tarn_recorder tarn_worker tarn_failure_detector tarn_config OpenSSL::Crypto)
