"""After the working folder is renamed, every loop fails for as long as its cluster stays in use.

Promise: README.md, without TARN_CLUSTER the program's nodes in ./tarn-data "keep its arrays between runs". docs/guarantees.md:
while every block has a majority, a program gets no error from a fault. docs/program/errors.md: a message names the cause.
What happens: `./model; cd ..; mv run run-1; cd run-1; ./model`. The nodes are still up, and hold the old path. Loops fail with
"its workers keep ending: ... cannot run OLD/tarn-data/node-1/workers/program-1". Each attempt keeps the nodes up for 2 s more, and
an idle program does for good. If a new project is at the old path, the nodes start its executable for this program's loops.
Expected: the loop runs, as it does when the nodes have stopped (the control), or the error says that the folder has been moved.
How often: every time.
Cause: src/node/node.cpp, Node::start_supervisor, and ExecutableCache use absolute paths, though the store keeps a descriptor
and so goes on serving. `tarn up` does not notice that the running nodes' folder has another name.
"""

# Open bug: expected to fail.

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
