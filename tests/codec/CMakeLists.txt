tarn_test(codec tarn_codec)
