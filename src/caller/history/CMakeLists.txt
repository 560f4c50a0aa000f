tarn_part(recorder tarn_runs tarn_placement tarn_net)
