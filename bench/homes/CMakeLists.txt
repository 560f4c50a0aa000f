tarn_bench(homes tarn_layout tarn_placement fmt::fmt)
