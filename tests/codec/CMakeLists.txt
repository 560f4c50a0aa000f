tarn_test(codec tarn_codec)
target_compile_definitions(codec_test PRIVATE STORED="${CMAKE_CURRENT_SOURCE_DIR}/stored")
