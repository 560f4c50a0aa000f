# The file parsers are compiled in, so that the fuzzer needs neither libtarn.so nor netcdf-c.
pkg_check_modules(compression REQUIRED IMPORTED_TARGET blosc libzstd liblz4 zlib liblzma libzip
                  udunits)
find_package(BZip2 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS targets/*.cpp ${PROJECT_SOURCE_DIR}/src/files/zarr/*.cpp)
foreach(name files/calendar files/netcdf/classic_length files/decoder caller/dynamic/shape
             files/encoding files/limits files/units files/labels/variable
             files/stamps)
  list(APPEND sources ${PROJECT_SOURCE_DIR}/src/${name}.cpp)
endforeach()
add_library(tarn_fuzz_targets STATIC ${sources} ../store/fixture.cpp)
target_link_libraries(tarn_fuzz_targets PUBLIC tarn_server tarn_workspace tarn_net tarn_simworld
                      tarn_backup PkgConfig::compression BZip2::BZip2
                      nlohmann_json::nlohmann_json absl::strings GTest::gmock)

tarn_test(fuzz tarn_fuzz_targets)

if(TARN_SANITIZE MATCHES fuzzer)
  add_executable(fuzzer programs/fuzzer.cpp)
  target_link_libraries(fuzzer PRIVATE tarn_fuzz_targets -fsanitize=fuzzer)
endif()
