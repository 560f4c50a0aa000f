# A limit on the size of files killed each new worker

- **Found by:** the fault test, once [nodes opened files for all workers](worker-read-a-backup.md). Users' workers had always had the bug.
- **Showed:** while a node could not grow any file, loops failed with "killed by signal 25".
- **Cause:** `tarn-confine` passed a filter through a file in memory, which that limit binds too.
- **Fix:** it uses a pipe.
- **Test:** `ConfinementTest.IsSetUpWhileNoFileMayGrow`.
- **Cost:** none.
