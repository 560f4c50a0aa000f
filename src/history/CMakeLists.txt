tarn_part(runs tarn_base absl::strings)
