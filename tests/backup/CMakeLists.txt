add_executable(backup-bank bank/bank.cpp)
target_link_libraries(backup-bank PRIVATE tarn::tarn fmt::fmt)
add_executable(backup-old-name old_name/old_name.cpp)
target_link_libraries(backup-old-name PRIVATE tarn_commands)

tarn_test(backup tarn_commands tarn_test_support nlohmann_json::nlohmann_json)
add_dependencies(backup_test backup-bank)
tarn_python_test(backup)
