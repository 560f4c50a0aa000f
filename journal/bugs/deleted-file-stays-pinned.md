# A deleted file beside the cluster's folder freed no space while a worker lived

**Showed.** A file beside `./tarn-data` had filled the disk. After it was deleted, writes still failed as the disk was full, until an idle Python
session that had run a loop ended. 0.2.0 has it too.

**Found by** a tester (model) of the operator's tools.

**Cause.** Workers must not read the node's folder, and Landlock has no exceptions. So the folders above it are allowed entry by entry, and a rule
holds its file's inode.

**Fix.** A rule can't be taken back, so the node ends the worker. It notes those files when a worker starts, and looks at them every two seconds.
It acts once those that have lost their names take 1 MiB, and half as much as their disk has free. A running loop goes on with new workers.
A tester (model) of the fix found that a checkpoint, replaced every five seconds, restarted a loop for ever. So workers that start within 30 s of such an ending are spared.

**Tests.** `operate/deleted_file_stays_pinned`, `operate/loop_outlasts_freeing_a_file` and `operate/replaced_file_restarts_a_loop`.

**Cost.** A worker's start lists those folders once more. A loop runs again if so large a file is deleted or renamed beside it. Smaller files, and those that a spared worker holds, stay
held until the program ends.

**Tried.** On paper, to end workers whenever such a folder changes. That would restart loops each time an editor saves a file.
