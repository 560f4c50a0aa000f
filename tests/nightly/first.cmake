# Read by ctest once it has found the tests. Under a sanitizer these take minutes, so they start first.
set_tests_properties(${nightly_test_TESTS} PROPERTIES COST 100)
