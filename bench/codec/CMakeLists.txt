pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf)
tarn_bench(codec tarn_codec PkgConfig::lz4 PkgConfig::netcdf)
