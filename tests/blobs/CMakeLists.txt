tarn_test(blobs tarn_blobs tarn_simworld)
