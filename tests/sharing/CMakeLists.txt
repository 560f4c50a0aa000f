add_executable(tenant programs/tenant.cpp)
target_link_libraries(tenant PRIVATE tarn::tarn)

tarn_test(sharing tarn_commands tarn_test_support)
add_dependencies(sharing_test tenant tarn_cli)
