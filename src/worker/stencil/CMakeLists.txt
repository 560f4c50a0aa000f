tarn_part(stencil tarn_layout)
tarn_runs_on_fibers(tarn_stencil PRIVATE)
