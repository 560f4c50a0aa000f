# The witness summed in another order

- **Found by:** an independent model tester, before any release.
- **Showed:** an anomaly of a transposed array of float32 was refused, though the nodes gave the program's bits.
- **Cause:** a pickle makes a view contiguous, and NumPy's order of summing follows an array's layout.
- **Fix:** the witness's inputs, the world's arrays and large arguments keep the order and direction of their axes, and a small gap wherever they had one.
- **Tests:** `tasks/witness_refuses_an_anomaly_of_a_transposed_array`, `test_tasks_witness.py`.
- **Cost:** one more copy of such an array, which may take twice its size.
