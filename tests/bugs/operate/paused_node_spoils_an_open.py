"""A body reads the file that it opens under --allow-read, though its node is paused again and again."""

import signal
import time

from _lab import Lab
from _lending import READER, TREE
from rig import verdict

lab = Lab(3, "--allow-read", TREE, threads=2)
job = lab.user("bob").start(READER, TREE / "one", 60000)
while job.poll() is None:
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for node in lab.nodes.values():
            node.send_signal(number)
        time.sleep(0.002)
answer = job.stdout.read().strip()
verdict(answer == "60000", f"of 60000 opens, these gave the file: {answer}")
