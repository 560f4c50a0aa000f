tarn_bench(exact tarn_exact fmt::fmt)
