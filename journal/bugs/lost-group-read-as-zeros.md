# A group that had lost all its disks read as zeros

- **Showed:** after `tarn recover --accept-loss`, an array of fives averaged 4.17, with no error.
- **Found by:** a reviewer (model) of the known bugs.
- **Cause:** the group began again with nothing, and a block that was never written reads as zeros.
- **Fix:** each array with a block in the group is [in doubt](../accepted-losses.md) until its owner accepts or removes it.
- **Tests:** `store/lost_group_reads_as_zeros`, `store/owners_accept_arrays_in_doubt`, `tests/store/loss_test.cpp` and the simulator's drill.
