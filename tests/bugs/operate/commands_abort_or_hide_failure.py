"""A command that fails, or whose output is lost, gives a reason and a code other than 0."""

from rig import TARN, Cluster, undecided, verdict

cluster = Cluster()
if cluster.python("import tarn; tarn.create('a', (10,))").returncode:
    undecided("could not create the array")
codes = {
    command: cluster.run("sh", "-c", f'exec "$0" {command} >/dev/full', TARN).returncode
    for command in ("ls --json", "stats a --json", "user list")
}
wrong = {f"{command} >/dev/full": code for command, code in codes.items() if code <= 0}
down = cluster.run(
    "sh",
    "-c",
    'mkdir gone && cd gone && rmdir ../gone && exec "$0" down --dir "$1"',
    TARN,
    cluster.dir,
)
if down.returncode < 0:
    wrong["down, from a deleted folder"] = down.returncode
verdict(not wrong, f"wrong exit codes: {wrong}")
