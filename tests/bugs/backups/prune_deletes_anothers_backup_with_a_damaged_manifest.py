"""A plain prune leaves another cluster's backup alone, even if a flipped bit hides whose it is."""

from pathlib import Path

from _nodes import prepare
from rig import TARN, Cluster, must, undecided, verdict

lost, new = Cluster(), Cluster()
prepare(lost, "save('a', 4)")
prepare(new, "save('b', 1)")


def attempt(folder: str, flip: int) -> tuple[bool, str]:
    for cluster in lost, new:
        must(TARN, "backup", folder, env=cluster.env)
    twins = Path(folder, "manifests/000001"), Path(folder, "data/000001/manifest")
    whole = twins[0].read_bytes()
    for manifest in twins:
        manifest.write_bytes(whole[:-1] + bytes([whole[-1] ^ flip]))
    pruned = new.tarn("backup", folder, "--prune", 1)
    for manifest in twins:
        manifest.write_bytes(whole)
    restored = new.tarn("restore", folder, "a", "--backup", 1, "--as", folder)
    return restored.returncode == 0, f"{pruned.stdout} With the manifest mended: {restored.stderr}"


if not attempt("control", 0)[0]:
    undecided("the control failed")
verdict(*attempt("flipped", 1))
