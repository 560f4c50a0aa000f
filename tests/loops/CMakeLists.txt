tarn_test(loops tarn_loops)
