pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf)
add_executable(bench-codec main.cpp inputs.cpp)
target_link_libraries(bench-codec PRIVATE tarn_codec PkgConfig::lz4 PkgConfig::netcdf)
