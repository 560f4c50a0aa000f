"""Two files that must not be joined."""

from _small_files import is_refused, said
from rig import Cluster, undecided, verdict


def check_refusal(write, own, other, what):
    """`write(name, day, setting)` makes a file, and gives its path."""
    cluster = Cluster()
    first = write("first", 0, own)
    control = cluster.tarn("import", first, write("like", 1, own), "--var", "v", "--as", "control")
    if control.returncode:
        undecided(f"the control failed: {said(control)}")
    done = cluster.tarn("import", first, write("unlike", 1, other), "--var", "v", "--as", "mixed")
    verdict(
        is_refused(cluster, done, "mixed"),
        f"the join of {what} exited {done.returncode}: {said(done)}",
    )
