tarn_part(exchange tarn_workspace tarn_placement tarn_net)
# A vector store over a pair of words would make the next record's load wait for it.
set_source_files_properties(packing.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-tree-slp-vectorize")
