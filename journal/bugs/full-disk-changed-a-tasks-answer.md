# One full disk changed a task's answer

- **Showed:** zeros were saved for sums that a task passed through a file, as NumPy did not report the failed write.
- **Found by:** an independent test under faults.
- **Cause:** nothing watched an interpreter's files.
- **Fix:** while a fork runs, its parent looks at the free room every 5 ms. If that fell under 64 MiB and the fork used the folder, or the task raised a disk's error, the node is passed over.
- **Tests:** `xarray/full_disk_changes_a_tasks_answer`.
- **Cost:** a task can't use files on a node with less room than that.
- **Not seen,** by reading: a silent failure from a file system's quota or a bad sector, or a disk that fills and is freed by 64 MiB between two looks.
- **Test changed:** its set-up emptied a node's folder while all nodes were down, which now needs `tarn recover`. It stops only that node.
