tarn_part(history tarn_base)
target_include_directories(tarn_history PUBLIC ${PROJECT_SOURCE_DIR}/tests)
