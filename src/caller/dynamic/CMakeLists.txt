# libtarn_dynamic.so. Its loops run in the stock worker, which finds them by this library's build ID.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(tarn_dynamic SHARED ${sources})
target_include_directories(tarn_dynamic PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tarn_dynamic PUBLIC tarn PRIVATE tarn_plugin_options)
target_link_options(tarn_dynamic PRIVATE LINKER:--no-undefined LINKER:--build-id)
target_compile_options(tarn_dynamic PRIVATE -O3)
tarn_runs_on_fibers(tarn_dynamic PRIVATE)
# Its own loops take most of each file's time.
set_target_properties(tarn_dynamic PROPERTIES UNITY_BUILD OFF)
