"""Replaces an array by a formula of itself, while another program counts in one of its elements."""

from _user_script import script
from rig import Cluster, undecided, verdict

TRIAL = """
COUNTER = '''
import select, sys, time, tarn
count, end = 0, time.time() + 8
while not select.select([sys.stdin], [], [], 0.002)[0]:
    try:
        tarn.open(sys.argv[1]).fetch_add((0, 0, 0), 1)
    except tarn.OutcomeUnknown:
        raise
    except tarn.Error:
        continue
    count += 1
    if count == 1: print(flush=True)
    if count % 10 == 0: time.sleep(max(0.15, (time.time() - end) / 4))
print(count)
'''
def trial(name, first, replace):
    tarn.save(first, name, append_dim="time")
    other = subprocess.Popen([sys.executable, "-c", COUNTER, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    other.stdout.readline()
    saves, end = 0, time.time() + 8
    while time.time() < end + (0 if saves else 40):
        try:
            replace(tarn.open_dataarray(name), name)
            saves += 1
        except tarn.Conflict:
            pass
    other.stdin.close()
    return int(other.stdout.read()), int(tarn.open(name)[0, 0, 0]), saves
"""


def judge(trials: str) -> None:
    seen = script(Cluster(), TRIAL + trials)
    if seen["control"][0] != seen["control"][1]:
        undecided(f"the control counted, held and replaced {seen['control']}")
    counted, held, saves = seen["trigger"]
    if not saves:
        undecided("no replacement succeeded")
    verdict(
        held == counted,
        f"{counted} increments were acknowledged, and after {saves} replacements the element holds {held} (control: {seen['control']})",
    )
