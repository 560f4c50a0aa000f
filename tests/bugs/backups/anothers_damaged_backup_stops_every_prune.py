"""A damaged index in a lost cluster's backup stops no prune of its successor, which spares all that it may need."""

from pathlib import Path

from _nodes import client, prepare
from rig import TARN, Cluster, must, verdict

lost, new = Cluster(), Cluster()
for one in lost, new:
    prepare(one, "save('a', 1)")
    for night in range(2):
        must(TARN, "backup", "backups", env=one.env)
        prepare(one, f"save('b{night}', 1)")
must(TARN, "backup", "backups", "--prune", 1, env=lost.env)
whole = {file: file.read_bytes() for file in Path("backups/data/000002").glob("*/*")}
for file, contents in whole.items():
    file.write_bytes(contents[:-1])
must(TARN, "backup", "backups", "--full", env=new.env)
done = new.tarn("backup", "backups", "--prune", 1)
left = sorted(int(folder.name) for folder in Path("backups/data").iterdir())

for file, contents in whole.items():
    file.write_bytes(contents)
new.tarn("restore", "backups", "a", "--backup", 2, "--as", "back")
mended = client(new, "print(check('back', 1))")
verdict(
    done.returncode == 0 and left == [1, 2, 5] and mended == "whole",
    f"{done.stdout} {done.stderr} Files of {left} are left, and the mended backup is {mended}",
)
