# A flipped bit in a node's copy of a program changed answers

- **Showed:** with one bit of `workers/program-N` flipped, each later run saved 2,000 wrong elements of 6,000, with no error.
- **Found by:** a tester (model).
- **Cause:** `ExecutableCache` checked the bytes that it was about to write, and then handed the file out for as long as the node ran.
- **Fix:** it reads and hashes the file for each worker, off the loop. One that differs or can't be read is dropped, and the program sends it again.
- **Tests:** `node.ExecutableCacheTest` (`NeverHandsOutADamagedCopy`, `ChecksAllOfALargeCopy`).
- **Cost:** one SHA-256 of the executable for each worker's start. [Later damage](code-could-be-read-again-unchecked.md) is another matter.
- **Tried:** nothing else. To check only files that no worker holds would let overlapping runs keep a damaged one for ever.
