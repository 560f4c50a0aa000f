tarn_test(runs tarn_node tarn_runs tarn_test_support)
add_dependencies(runs_test product)
