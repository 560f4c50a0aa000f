tarn_test(recovery tarn_recovery)
