pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
tarn_part(labels tarn_dynamic tarn_base absl::strings PkgConfig::zstd)
