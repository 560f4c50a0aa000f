# A serial loop failed when an unused array was removed

- **Found by:** an independent test under load.
- **Showed:** the loop failed with "the array has been removed", though it never used that array.
- **Cause:** it locks every open array, first at its gate, which had dropped it. The search for the lost array asked only the groups of its blocks, which had not yet.
- **Fix:** the search asks the gates too.
- **Test:** `engine/serial_loop_fails_when_an_unused_array_is_removed`. It is a race, which 0.4.0 lost in two runs of four.
- **Cost:** none.
