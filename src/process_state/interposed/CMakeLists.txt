# Only libtarn.so may hold these, as they define functions of the C library. Their calls from other
# files must not be inlined.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tarn_interposed OBJECT ${sources})
target_link_libraries(tarn_interposed PRIVATE tarn_ambient)
tarn_runs_on_fibers(tarn_interposed PRIVATE)
set_target_properties(tarn_interposed PROPERTIES UNITY_BUILD OFF)
