"""Once `tarn share --stop` has succeeded, the user can't write, also on nodes that are cut off from the catalog.

Two nodes of five lose their links to the other three, while users still reach all. The control has no cut.
It needs root, as it tells the two sides' traffic apart by their accounts.
"""

import time

from _lab import PYTHON, Lab, is_root, isolate, until
from rig import TARN, must, undecided, verdict

if not is_root():
    undecided("this case needs root")
isolate("n")
must("ip", "link", "set", "lo", "up")
must("ip", "rule", "add", "priority", 100, "lookup", "local")
must("ip", "rule", "del", "priority", 0)
lab = Lab(5)
sides = {lab.account: (0, 1, 2), lab.account + 1: (3, 4)}
must("chmod", "-R", "a+rX", lab.dir)
lab.account += 1
for node in sides[lab.account]:
    lab.stop_node(node)
    must("chown", "-R", lab.account, lab.data / f"node-{node}")
    lab.start_node(node)
    until(lab.serves, 20)
ann, bob = lab.user("ann"), lab.user("bob")


def cut() -> None:
    for account, own in sides.items():
        for node in set(range(5)) - set(own):
            must(
                "ip",
                "rule",
                "add",
                "priority",
                10,
                "uidrange",
                f"{account}-{account}",
                "to",
                lab.host(node),
                "blackhole",
            )
    time.sleep(5)


def writes_after_stop(name: str, meanwhile: object) -> tuple[int, str]:
    ann.must(PYTHON, "-c", f"import tarn; tarn.create('{name}', (40,), block=(1,))")
    ann.must(TARN, "share", name, "bob", "--write")
    running = bob.start(
        PYTHON,
        "-c",
        f"""
import os, tarn, threading, time
a, saved = tarn.open('{name}'), []
def add(k):
    try:
        saved.append(a.fetch_add(k, 1))
    except tarn.Error:
        pass
for is_shared in True, False:
    saved.clear()
    for k in range(40):
        threading.Thread(target=add, args=(k,)).start()
    time.sleep(4)
    while is_shared and threading.active_count() > 1:
        time.sleep(0.1)
    print(len(saved), flush=True)
    input()
os._exit(0)
""",
    )
    if (line := running.stdout.readline()) != "40\n":
        undecided(f"Bob could not write at first: {line}")
    meanwhile()
    stopped = ann.tarn("share", name, "bob", "--stop")
    if stopped.returncode:
        return 0, stopped.stderr
    time.sleep(5)
    return int(running.communicate("\n\n")[0]), stopped.stdout


if (control := writes_after_stop("control", lambda: None))[0]:
    verdict(False, f"Bob wrote {control[0]} elements with no cut")
count, words = writes_after_stop("sst", cut)
verdict(
    count == 0,
    f"5 s after `tarn share --stop` said '{words.strip()}', Bob wrote {count} of 40 elements",
)
