tarn_example(daily)
target_link_libraries(example-daily PRIVATE tarn::files)
