tarn_part(recorder tarn_runs)
