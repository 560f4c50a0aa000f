# A resident step outlived its cancellation and its share

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** `tarn cancel` missed a step whose loops used no array. After `tarn share --stop`, a step went on reading new parts of its copy.
- **Cause:** the step asked the cluster only by reading one element that the workers had in memory, and only if it held an array.
- **Fix:** with no array it asks the nodes each second whether it is cancelled. A loop that first reads a block of a copy has the store check the right to that array, as a worker's fetch would.
- **Tests:** `loops/cancel_misses_a_resident_step_without_arrays` and `users/resident_step_reads_on_after_its_share_ends`.
- **Cost:** one round trip for each resident loop or element read that reaches a block for the first time. A tester saw a plain `for` over small blocks take 2.7 times as long, on a busy machine.
