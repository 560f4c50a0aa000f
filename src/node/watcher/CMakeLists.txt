# libtarn_watcher.so. A user's Python may bring a C++ library of its own, so this needs only C's.
add_library(tarn_watcher SHARED attributes.cpp calls.cpp hashing.cpp paths.cpp)
target_include_directories(tarn_watcher PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tarn_watcher PRIVATE -fno-exceptions -fno-sanitize=all)
target_link_options(tarn_watcher PRIVATE -fno-sanitize=all LINKER:--as-needed LINKER:-z,now)
set_target_properties(tarn_watcher PROPERTIES CXX_VISIBILITY_PRESET hidden UNITY_BUILD OFF)
add_dependencies(tarn-confine tarn_watcher)
