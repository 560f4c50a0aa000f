add_executable(tenant programs/tenant.cpp)
target_link_libraries(tenant PRIVATE tarn::tarn)

add_executable(tenant-of-another-version programs/tenant.cpp programs/another_version.cpp)
target_link_libraries(tenant-of-another-version PRIVATE tarn::tarn)

pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf)
add_executable(netcdf-body programs/netcdf_body.cpp)
target_link_libraries(netcdf-body PRIVATE tarn::tarn PkgConfig::netcdf)

tarn_python_test(sharing)
tarn_test(sharing tarn_commands tarn_test_support)
add_dependencies(sharing_test tenant tenant-of-another-version tarn_cli)
