"""Nobody's `settle` says that a user's saved append was not applied."""

from _outage import OUTAGE
from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import ctypes, sys, numpy as np, tarn
link, row = ctypes.CDLL(None), np.ones((1, 4), "int64")
a = tarn.create(sys.argv[1], (1, 4), "int64", growing=True).append(row)
before = link.messages_sent()
a = a.append(row)
link.cut_after(link.messages_sent() - before + int(sys.argv[2]))
try: a.append(row)
except tarn.OutcomeUnknown as error: print(error.id)
finally: link.reconnect()
"""
cluster = Cluster(3)
keys = {"the operator": {}}
for user in ("ann", "bob"):
    must(TARN, "user", "key", user, "--to", user, env=cluster.env)
    keys[user] = {"TARN_CLUSTER": f"{user}/cluster.toml"}


def ask(who, expression):
    return (
        cluster.python(f"import tarn; print({expression})", env=keys[who]).stdout.strip()
        or "throws"
    )


env = keys["ann"] | {"TARN_WAIT": "1", "LD_PRELOAD": str(OUTAGE)}
for round in range(5):
    jobs = {
        f"a{round}-{k}": cluster.start("/usr/bin/python3", "-c", JOB, f"a{round}-{k}", k, env=env)
        for k in range(-2, 16)
    }
    for name, id in [
        (name, job.communicate(timeout=60)[0].rstrip("\n")) for name, job in jobs.items()
    ]:
        if id and ask("ann", f"tarn.open({name!r}).shape[0]") == "4":
            answers = {who: ask(who, f"tarn.settle({id!r})") for who in keys}
            verdict(
                "False" not in answers.values(),
                f"ann's append was saved, and settle({id!r}) gives {answers}",
            )
undecided("no saved append ended in OutcomeUnknown")
