tarn_part(ambient tarn_globals tarn_diagnostics tarn_exact)
# Some functions ask who called them, so calls from other files must not be inlined.
set_target_properties(tarn_ambient PROPERTIES UNITY_BUILD OFF)
