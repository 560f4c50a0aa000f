tarn_test(faults tarn_faults)
add_dependencies(faults_test nightly)
