pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
tarn_part(codec tarn_base tarn_simd PkgConfig::zstd)
# Several plain loops rely on the vectoriser.
target_compile_options(tarn_codec PRIVATE -O3)
# Highway includes a file once for each vector width.
set_target_properties(tarn_codec PROPERTIES UNITY_BUILD OFF)
