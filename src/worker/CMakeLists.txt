pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
tarn_part(worker tarn_exchange tarn_stencil tarn_placement tarn_net tarn_process_state tarn_diagnostics absl::strings
          PkgConfig::zstd)
file(GLOB nested CONFIGURE_DEPENDS execute/*.cpp launch/*.cpp lots/*.cpp plans/*.cpp protocol/*.cpp service/*.cpp
     timesheet/*.cpp)
target_sources(tarn_worker PRIVATE ${nested})
set_source_files_properties(execute/batch_places.cpp execute/staged_runner.cpp
                            execute/planned_runner.cpp PROPERTIES COMPILE_OPTIONS -O3)
tarn_runs_on_fibers(tarn_worker PRIVATE)
