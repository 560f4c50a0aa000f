tarn_part(fault_record tarn_history tarn_os)
