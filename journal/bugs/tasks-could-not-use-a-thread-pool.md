# A task could not use a ThreadPool, and can't copy a file's mode

- **Found by** an independent test of a shared cluster.
- **Showed:** in a task, `ThreadPool`, `shutil.copy` and a rename between two of its own folders raised.
- **Cause:** a `ThreadPool` makes a semaphore in `/dev/shm`. The others need `chmod`, and Landlock's right to move files.
- **Fix:** `multiprocessing`'s locks are those of threads there, as a task can start no process.
- **Test:** `test_a_task_can_use_a_pool_of_threads`.
- **Left, with no fix tried:** the other two (`xarray/task_cannot_copy_or_move_its_files`). Landlock can't keep `chmod` to one folder, so a worker could change the node's own files. The right to move files needs Linux 5.19, and tasks would then fail on only some nodes.
