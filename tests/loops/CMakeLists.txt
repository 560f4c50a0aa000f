# libtarn.so has the context that bodies share with the worker.
tarn_test(loops tarn_loops tarn)
