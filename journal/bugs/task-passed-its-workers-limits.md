# A Python task passed its worker's limits

- **Found by:** a review of the limits between users.
- **Showed:** a user's task held 600 MiB in `mmap.mmap(-1, n)` on a node of 256 MiB, and was not stopped.
- **Cause:** shared mappings, swap and open files with no name were counted for the worker's own process, and not for its interpreters.
- **Fix:** the node looks at all of them. Shared pages count for whichever process has most, since a sum would count the buffers between them twice and stop programs that fit.
- **Test:** `users/task_passes_its_workers_limits`.
- **Cost:** each check reads a few more files of `/proc` for each interpreter. That was not measured.
- **Left:** each of a worker's interpreters can have that much in mappings of its own.
