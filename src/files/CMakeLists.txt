# libtarn_files.so and the program behind `tarn import` and its kin. Nothing else loads netcdf-c,
# which brings dozens of libraries with it.
find_package(CLI11 REQUIRED)
pkg_check_modules(formats REQUIRED IMPORTED_TARGET netcdf hdf5 blosc libzstd liblz4 zlib
                  liblzma libzip)
pkg_check_modules(udunits REQUIRED IMPORTED_TARGET udunits)
find_package(BZip2 REQUIRED)
find_library(hdf5_hl hdf5_hl HINTS ${formats_LIBRARY_DIRS} REQUIRED)

# What attributes mean. Python's appends go by these rules too, and need no file format.
set(conventions additions.cpp agreement.cpp calendar.cpp digest.cpp meaning.cpp merged_attributes.cpp
                rounding.cpp time_axis.cpp time_scales.cpp units.cpp)
list(TRANSFORM conventions PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
add_library(tarn_conventions STATIC ${conventions})
target_link_libraries(tarn_conventions PUBLIC tarn_labels PRIVATE PkgConfig::udunits)

file(GLOB sources CONFIGURE_DEPENDS *.cpp netcdf/*.cpp nodes/*.cpp zarr/*.cpp)
list(REMOVE_ITEM sources ${conventions})
add_library(tarn_files SHARED ${sources})
target_link_libraries(tarn_files PUBLIC tarn_dynamic
                      PRIVATE tarn_conventions PkgConfig::xxhash PkgConfig::formats BZip2::BZip2
                              ${hdf5_hl} nlohmann_json::nlohmann_json)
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
