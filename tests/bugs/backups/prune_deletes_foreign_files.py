"""A prune deletes nothing in a folder that only looks like one of backups."""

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
