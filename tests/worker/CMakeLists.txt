# libtarn.so has the context that bodies share with the worker.
tarn_test(worker tarn_worker tarn)
