tarn_part(simworld tarn_base)
target_include_directories(tarn_simworld PUBLIC ${PROJECT_SOURCE_DIR}/tests)
