tarn_part(exact tarn_simd)
# Highway includes a file once for each vector width.
set_target_properties(tarn_exact PROPERTIES UNITY_BUILD OFF)
