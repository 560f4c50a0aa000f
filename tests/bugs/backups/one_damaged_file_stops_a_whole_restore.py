"""A manifest, an index or a part of the catalog that is cut short, garbled or missing costs no array. A verify names it, and the next backup does without it."""

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster, folder = Cluster(), SCRATCH / "backups"
prepare(cluster, "tarn.create('a', 1 << 15, 'int64', block=(1 << 15,))[...] = values(1)[: 1 << 15]")
must(TARN, "backup", folder, env=cluster.env)
files = sorted(f for f in folder.rglob("*") if f.is_file() and 20 < f.stat().st_size < 20000)
SAME = "print((tarn.open('b')[...] == tarn.open('a')[...]).all()); tarn.remove('b')"


def require_whole(how: str, *flags: object) -> None:
    done = cluster.tarn("restore", folder, "a", "--as", "b", *flags)
    if done.returncode or client(cluster, SAME) != "True":
        verdict(False, f"{how}: {done.stderr}")


for file in files:
    whole = file.read_bytes()
    for contents in whole[:-1], bytes(30) + whole[30:], None:
        if contents is None and file.parent.name == "manifests":
            continue  # That is how a backup is pruned.
        file.unlink() if contents is None else file.write_bytes(contents)
        require_whole(f"with {file} damaged")
        if str(file) not in (verified := cluster.tarn("backup", folder, "--verify")).stderr:
            verdict(False, f"a verify missed {file}: {verified.stdout}")
    file.write_bytes(whole)

for file in folder.glob("data/000001/*/twin-*"):
    file.unlink()
must(TARN, "backup", folder, env=cluster.env)
must(TARN, "backup", folder, "--prune", 1, env=cluster.env)
require_whole("after a prune")
verified = cluster.tarn("backup", folder, "--verify")
verdict(
    verified.returncode == 0, f"{len(files)} files were tried. {verified.stdout} {verified.stderr}"
)
