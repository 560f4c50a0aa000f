tarn_bench(python tarn::tarn)
