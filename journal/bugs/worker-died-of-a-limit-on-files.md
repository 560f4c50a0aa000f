# A limit on the size of files killed each new worker

- **Found by:** the fault test, once [nodes opened files for all workers](worker-read-a-backup.md). Users' workers had always had the bug.
- **Showed:** while a node could not grow any file, loops failed with "killed by signal 25".
- **Cause:** `tarn-confine` passed a filter through a file in memory, which that limit binds too.
- **Fix:** it uses a pipe.
- **Test:** `ConfinementTest.IsSetUpWhileNoFileMayGrow`.
- **Cost:** none.
- **Under ThreadSanitizer** the test is skipped, as that runtime itself writes and maps a file in `$TMPDIR` as a process starts. On a full disk it then dies of SIGBUS, so
  there `test_nodes_restart_on_a_full_disk` frees some room before it starts workers. Other builds run both tests unchanged.
