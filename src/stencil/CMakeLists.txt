tarn_part(stencil tarn_layout)
