tarn_part(simulator tarn_simworld tarn_history tarn_server tarn_store tarn_codec tarn_commands)
add_subdirectory(program)
add_subdirectory(seeds)
