# A deleted file beside the cluster's folder frees no space while a worker lives

This is open, and 0.2.0 has it too.

**Showed.** A file beside `./tarn-data` had filled the disk. After it was deleted, writes still failed as the disk was full, until an idle Python
session that had run a loop ended (`operate/deleted_file_stays_pinned`, expected to fail).

**Found by** a tester (model) of the operator's tools.

**Cause.** Workers must not read the node's folder, and Landlock has no exceptions. So the folders above it are allowed entry by entry, and a rule
holds its file's inode.

**Fix.** None was tried. A rule can't be taken back, so the worker would have to end. Ending workers whenever such a folder changes would
restart loops each time an editor saves a file.
