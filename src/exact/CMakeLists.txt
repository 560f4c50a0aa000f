pkg_check_modules(hwy REQUIRED IMPORTED_TARGET libhwy)
tarn_part(exact PkgConfig::hwy)
