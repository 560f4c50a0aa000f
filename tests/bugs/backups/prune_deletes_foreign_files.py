"""`--prune` on a folder that never held a backup deletes other people's files, if it has `manifests/` and `data/YYYYMM/`.

Promise: docs/operate/backups.md, the folder "must be empty or missing before the first backup", and `--prune` "deletes
all but the newest COUNT backups".
What happens: the operator names the wrong folder, an archive with monthly folders and their checksums. The prune deletes
every file under data/202401 and so on, says "Kept 0 of 0 backups", and exits with 0.
Expected: it is refused, and deletes nothing.
How often: always (3 of 3).
Cause (read): Folder::survey and Folder::prune, in backup/folder.cpp, take any six-digit name for a backup. Nothing marks
the folder as Tarn's, and sweep() looks at neither a file's name nor its heading.
"""

# Open bug: expected to fail.

from rig import SCRATCH, Cluster, verdict

archive = SCRATCH / "archive"
files = [archive / f"data/2024{month:02}/tas.nc" for month in range(1, 13)] + [
    archive / "manifests/sha256.txt"
]
for file in files:
    file.parent.mkdir(parents=True)
    file.write_text("precious")
done = Cluster(3).tarn("backup", archive, "--prune", 30)
gone = sum(not file.exists() for file in files)
verdict(
    gone == 0,
    f"{gone} of {len(files)} foreign files were deleted. It exited with {done.returncode}: {done.stdout}{done.stderr}",
)
