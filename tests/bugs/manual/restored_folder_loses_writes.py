"""If ./tarn-data is put back from a copy just after a run, the next runs read the old data, and what they save is lost.

Promise: README.md, the nodes in ./tarn-data "keep its arrays between runs", and promise 1 of docs/guarantees.md.
What happens: a script runs `./model; rm -rf tarn-data; cp -a saved tarn-data; ./model; ./model`, as one does to go back to a
known state. The first run's nodes stay for 2 s, or for as long as any program is connected, with their deleted files. `tarn up` finds
no lock on the new pid files and starts nodes, which can't listen, but the old ones answer and it reports success. The later runs
read the deleted data (2, not 1), save 3 and 4 into deleted files, and exit with 0. Once those nodes stop, the array holds 1.
Expected: the runs use the folder that is there, or fail. With a pause of 3 s before the copy they do (the control).
How often: every time.
Cause: src/cli/startup.cpp, Startup::check_serving, takes any answer on the ports for one from this folder's nodes. Here the
path, ID and keys are all the same, so only the pid can tell. And a node goes on acknowledging writes after its folder has gone.
"""

# Open bug: expected to fail.

import shutil

from _embedded import counter, folder, says, until_stopped
from rig import undecided, verdict

exe = counter()


def trial(name: str, pause: bool) -> tuple[bool, str]:
    work = folder(name)
    says(work, exe, "put")
    until_stopped()
    shutil.copytree(work / "tarn-data", work / "saved")
    if says(work, exe, "put") != "2":
        undecided("the set-up did not count to 2")
    if pause:
        until_stopped()
    shutil.rmtree(work / "tarn-data")
    (work / "saved").rename(work / "tarn-data")
    runs = [says(work, exe, "put") for _ in range(2)]
    until_stopped()
    left = says(work, exe, "show")
    until_stopped()
    saved = [said for said in runs if not said.startswith("error")]
    right = saved == [str(2 + k) for k in range(len(saved))] and left == str(1 + len(saved))
    return (
        right,
        f"on a folder that holds 1, two runs that each add 1 printed {runs}, and then it held {left}",
    )


right, saw = trial("control", True)
if not right:
    undecided(f"the control: {saw}")
verdict(*trial("work", False))
