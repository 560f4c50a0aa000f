"""Runs just after ./tarn-data was put back from a copy read and write that copy."""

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
