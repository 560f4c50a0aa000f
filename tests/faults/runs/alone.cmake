# Read by ctest once it has found the tests. This one keeps a dozen cores busy.
set_tests_properties(faults.Faults.OnTwoHundredNodesBreakNoPromise PROPERTIES RUN_SERIAL ON)
# This one's minute must hold some 60 s of processor time.
set_tests_properties(faults.Faults.ThatRepeatEveryRequestAndLoseItsFirstReplyChangeNothing
                     PROPERTIES PROCESSORS 4)
