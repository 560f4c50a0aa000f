# libtarn.so. As a shared library, it keeps its own globals apart from the program's.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tarn SHARED ${sources})
target_include_directories(tarn PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                       $<INSTALL_INTERFACE:include>)
target_link_libraries(tarn PRIVATE tarn_interposed tarn_resident $<TARGET_OBJECTS:tarn_exact> ${CMAKE_DL_LIBS})
target_link_options(tarn PRIVATE LINKER:--no-undefined LINKER:--build-id)
tarn_runs_on_fibers(tarn PRIVATE)
set_source_files_properties(extremes.cpp missing.cpp PROPERTIES COMPILE_OPTIONS -O3)
# A body that is compiled beside this definition can't tell its versions apart.
set_source_files_properties(body_versions.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_library(tarn_main STATIC programs/wrap_main.cpp $<TARGET_OBJECTS:tarn_program_version>)
target_link_libraries(tarn_main PUBLIC tarn)

# What a user's program links.
add_library(tarn_program INTERFACE)
add_library(tarn::tarn ALIAS tarn_program)
set_target_properties(tarn_program PROPERTIES EXPORT_NAME tarn)
target_link_libraries(tarn_program INTERFACE tarn_main tarn_program_options tarn_plugin_options)
target_compile_features(tarn_program INTERFACE cxx_std_20)

add_executable(tarn-worker programs/stock_worker.cpp)
target_compile_definitions(tarn-worker PRIVATE TARN_VERSION="${PROJECT_VERSION}")
# Nothing here calls tarn_dynamic, but it holds the bodies that such callers run.
target_link_libraries(tarn-worker PRIVATE -Wl,--push-state,--no-as-needed tarn_dynamic
                      -Wl,--pop-state tarn::tarn)
