tarn_example(backup)
target_link_libraries(example-backup PRIVATE tarn::files)
