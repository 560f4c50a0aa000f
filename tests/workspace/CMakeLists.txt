tarn_test(workspace tarn_loops)
