tarn_part(health tarn_net tarn_os tarn_placement tarn_server tarn_storage absl::strings)
