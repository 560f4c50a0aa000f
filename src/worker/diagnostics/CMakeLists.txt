tarn_part(diagnostics tarn_globals)
