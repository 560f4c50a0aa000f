"""Loops run in a working folder that was renamed while its cluster was in use."""

import re

from _embedded import counter, folder, says, stay, until_stopped
from rig import undecided, verdict

exe, work = counter(), folder("run")
says(work, exe, "add")
until_stopped()
work = work.rename(work.with_name("run-1"))
if (said := says(work, exe, "add")) != "2":
    undecided(f"the control: {said}")

stay(work, exe)
work = work.rename(work.with_name("run-2"))
done = [says(work, exe, "add") for _ in range(2)]
told = all(re.search(r"\b(moved|renamed)\b", said) for said in done)
verdict(done == ["3", "4"] or told, f"two runs in the renamed folder gave {done}")
