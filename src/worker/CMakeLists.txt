find_package(Boost REQUIRED COMPONENTS context)
tarn_part(worker tarn_workspace tarn_stencil tarn_placement tarn_net tarn_ambient Boost::context absl::strings)
tarn_runs_on_fibers(tarn_worker PRIVATE)
