tarn_part(workspace tarn_placement tarn_store tarn_storage tarn_codec tarn_exact tarn_os)
tarn_runs_on_fibers(tarn_workspace PRIVATE)
set_source_files_properties(own_terms.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-trapping-math")
