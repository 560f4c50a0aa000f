tarn_part(exact tarn_simd)
