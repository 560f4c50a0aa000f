tarn_test(cost tarn_cost)
