tarn_part(simulator tarn_simworld tarn_history tarn_server tarn_store tarn_codec)
add_subdirectory(program)
add_subdirectory(seeds)
