find_package(zydis REQUIRED)
tarn_part(ambient tarn_globals tarn_diagnostics tarn_exact tarn_node Zydis::Zydis)
# Some functions ask who called them, so calls from other files must not be inlined.
set_target_properties(tarn_ambient PROPERTIES UNITY_BUILD OFF)
