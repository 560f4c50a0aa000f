# libtarn_files.so and the program behind `tarn import` and its kin. Nothing else loads netcdf-c,
# which brings dozens of libraries with it.
find_package(CLI11 REQUIRED)
pkg_check_modules(formats REQUIRED IMPORTED_TARGET netcdf hdf5 blosc libzstd liblz4 zlib
                  liblzma libzip udunits)
find_package(BZip2 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp netcdf/*.cpp zarr/*.cpp)
add_library(tarn_files SHARED ${sources})
target_link_libraries(tarn_files PUBLIC tarn_dynamic
                      PRIVATE tarn_labels absl::hash PkgConfig::formats BZip2::BZip2
                              nlohmann_json::nlohmann_json)
target_link_options(tarn_files PRIVATE LINKER:--no-undefined)
set_source_files_properties(decoder.cpp PROPERTIES COMPILE_OPTIONS -O3)

add_library(tarn_files_program INTERFACE)
add_library(tarn::files ALIAS tarn_files_program)
target_link_libraries(tarn_files_program INTERFACE tarn::tarn tarn_files)

# It has no bodies of its own and is not linked as a user's program is, so its workers are stock.
file(GLOB sources CONFIGURE_DEPENDS programs/*.cpp)
add_executable(tarn-files ${sources})
target_link_libraries(tarn-files PRIVATE tarn_files tarn_labels CLI11::CLI11
                      nlohmann_json::nlohmann_json)
add_dependencies(tarn-files tarn-worker)
