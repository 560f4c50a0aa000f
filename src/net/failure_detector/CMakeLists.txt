tarn_part(failure_detector tarn_net)
