# One node that had lost `workers/` failed every new program's loops

- **Showed:** after `rm -r workers` on a running node, loops threw "a node could not keep the program's executable".
- **Found by:** a tester (model).
- **Cause:** the folder was not made again, and the node answered `kNotFound`, which a program doesn't take for a disk's fault.
- **Fix:** `ExecutableCache` makes the folder before it writes. Any failure but a full disk is `kIo`, so the node is passed over.
- **Tests:** `node.ExecutableCacheTest` (`MakesItsFolderAgain`, `AFolderThatCannotBeMadeIsADisksFault`).
- **Cost:** none.
- **Tried:** nothing else.
