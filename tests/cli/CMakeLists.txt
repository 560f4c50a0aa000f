tarn_test(cli tarn_commands tarn_test_support)
add_dependencies(cli_test product)
