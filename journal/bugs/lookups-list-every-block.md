# Lookups listed every block of a vast array

- **Found by** an independent model tester, and again by a test that failed on a busy machine.
- **It showed** as scattered reads of a nearly empty 30 TB array that stalled their workers, passed `--memory` and failed.
- **Cause.** To say which range it could hand over, a worker listed and sorted all its blocks at the first load report of every sweep.
  With homes cut into slices, as beside a slow node, merely counting them took hundreds of MiB. That defeated our first fix.
- **Fix.** A worker whose usual part of the array has over 65,536 blocks lists them only if about as many records wait. Otherwise it hands nothing over.
- **Cost.** Sparse lookups in such an array get no helpers. A sweep with a record for each block still lists them, at 8 bytes each, or more in slices.
- **Tests.** `limits/lookups_list_every_block_of_the_array`, and `VastArrays`, which failed in 9 of 10 runs on crowded cores.
