tarn_test(placement tarn_placement)
