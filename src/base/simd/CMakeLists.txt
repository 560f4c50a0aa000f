pkg_check_modules(hwy REQUIRED libhwy)
tarn_part(simd)
target_include_directories(tarn_simd SYSTEM PUBLIC ${hwy_INCLUDE_DIRS})
