tarn_part(lookout tarn_net)
