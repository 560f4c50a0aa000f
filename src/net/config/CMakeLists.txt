tarn_part(config tarn_base tarn_os OpenSSL::Crypto)
# toml++ is compiled in, so that programs which link Tarn need no further shared library.
find_path(TOML_INCLUDE_DIR toml++/toml.h REQUIRED)
target_include_directories(tarn_config SYSTEM PRIVATE ${TOML_INCLUDE_DIR})
