"""`tarn` aborts on a folder that it can't look into, and exits with 0 when its output is lost.

Promise: a command "that fails prints the reason and exits with a code other than 0" (docs/operate/commands.md).
What happens: from a working folder that has been deleted, `tarn down --dir ABSOLUTE` and even `tarn --version` end with SIGABRT, so the
cluster isn't stopped. `tarn up` and `tarn down` do the same on another account's cluster. On a full disk, `tarn ls --json > file` and
`tarn stats --json > file` exit with 0 and leave it empty.
Expected: a message and the code 1, or success.
How often: always.
Cause: src/cli/commands.cpp, run, catches no exception from std::filesystem or fmt. Neither it nor src/files/programs/main.cpp checks stdout.
"""

# Open bug: expected to fail.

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
