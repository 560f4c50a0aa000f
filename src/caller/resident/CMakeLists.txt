tarn_part(resident tarn_loops)
target_compile_options(tarn_resident PRIVATE -O3)
