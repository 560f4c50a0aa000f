tarn_part(resident tarn_loops)
target_compile_options(tarn_resident PRIVATE -O3)
# Its test links nothing else.
set_source_files_properties(account.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
