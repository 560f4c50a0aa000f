tarn_part(stencil tarn_layout tarn_simd)
tarn_runs_on_fibers(tarn_stencil PRIVATE)
# Highway includes it once for each vector width.
set_source_files_properties(copy_out.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# Tests replace its function, so it must not be inlined.
set_source_files_properties(vectors.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
