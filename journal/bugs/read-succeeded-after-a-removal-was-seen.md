# A read succeeded after another had found the array removed

- **Found by:** an independent model tester. [The fix for writes](removed-array-took-writes.md) had left it.
- **Showed:** `store/read_succeeds_after_one_found_the_array_removed`, in about one removal of eight, with no fault.
- **Cause:** the groups drop an array one by one, and the first said that it was gone while the others still served it.
- **Fix:** a client passes "removed" on only after the catalog has had every group drop the array, as a call on its name already did. That holds for elements, snapshots, reads, locks, checks and commits.
- **Tests:** that case, and `store.StoreCalls.NoGroupServesAnArray...`.
- **Cost:** each such error takes one more message to the catalog. While the catalog, or a group that has yet to drop the array, has no majority, the call waits and then says that.
  `FinishRemoval` now names several arrays.
- **Option that lost:** to have the groups first hold the array and then drop it costs every removal a second entry in every group, and a new format.
