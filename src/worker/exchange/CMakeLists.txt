tarn_part(exchange tarn_workspace tarn_placement tarn_net)
set_source_files_properties(packing.cpp PROPERTIES COMPILE_OPTIONS -O3)
