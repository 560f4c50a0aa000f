tarn_test(faults tarn_faults)
