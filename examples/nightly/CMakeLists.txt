add_executable(nightly main.cpp cycle.cpp)
target_link_libraries(nightly PRIVATE tarn::tarn)
target_compile_options(nightly PRIVATE -O3)
target_compile_definitions(nightly PRIVATE TARN_VERSION="${PROJECT_VERSION}")
