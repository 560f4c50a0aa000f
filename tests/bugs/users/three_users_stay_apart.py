"""Three users share, rename, fill disks and are revoked in a drawn order, under the default policy and while nodes fail.

After each deed, every user tries every array, through a handle that they have kept and by its name. Nobody may read or write
what they have no right to, be refused what they have, or hold more than their quota. SEED and DEEDS choose the run.
"""

import json
import os
import random
import shutil
import signal
from dataclasses import dataclass, field

from _shared_cluster import Shared
from rig import TARN, must, program, verdict

os.environ.pop("TARN_POLICY", None)
SEED, DEEDS = int(os.environ.get("SEED", 1)), int(os.environ.get("DEEDS", 50))
USERS, QUOTA, MEBIBYTES = ("ann", "bob", "cat"), 7, 2
AGENT = """
import json, sys, tarn
kept = {}
def attempt(deed):
    try:
        return deed()
    except tarn.Error:
        return None
def write(array, value):
    array[:2] = value
    return True
def probe(key, name, value):
    fresh = attempt(lambda: tarn.open(name))
    array = kept.setdefault(key, fresh) if fresh is not None else kept.get(key)
    if array is None:
        return False, None, None
    return fresh is not None, attempt(lambda: int(array[:2].sum()) // 2), attempt(lambda: write(array, value))
def create(name, count):
    return attempt(lambda: tarn.create(name, (count,), "int64") is not None)
for line in sys.stdin:
    print(json.dumps(eval(line)), flush=True)
"""
flood = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
#include <unistd.h>
int main() try {
  tarn::step([] {
    const auto work = tarn::temporary<double>(tarn::Domain(330 << 17));
    tarn::forall(work.domain(), [=](tarn::Index i) { work(i) = tarn::Random(1, i).uniform(); });
    for (int k = 0; k < 20; ++k, sleep(1)) tarn::reduce(tarn::Domain(1), tarn::sum, work);
  });
} catch (const tarn::Error& error) {
  std::cout << error.what() << std::endl;
}
"""
)


@dataclass
class Array:
    key: int
    owner: str
    value: int = 0
    shares: dict = field(default_factory=dict)

    def right_of(self, user):
        return 2 if user == self.owner else max(self.shares.get(user, 0), self.shares.get("*", 0))


cluster = Shared(3, "--memory", "32M", "--disk", "400M")
draw, arrays, keys, agents, log = random.Random(SEED), {}, {}, {}, []


def expect(holds, what):
    if not holds:
        verdict(False, f"seed {SEED}: {what}, after {log[-4:]}")


def ask(user, call):
    print(call, file=agents[user].stdin, flush=True)
    reply = agents[user].stdout.readline()
    expect(reply, f"{user}'s program ended at {call}")
    return json.loads(reply)


def admit(user):
    shutil.rmtree(cluster.top / f"for-{user}", ignore_errors=True)
    keys[user] = cluster.user(user)
    agents[user] = cluster.start("/usr/bin/python3", "-c", AGENT, env=keys[user])


def new_name():
    return f"{draw.choice('pq')}/{len(log)}"


def create(user):
    name, used = new_name(), MEBIBYTES * sum(one.owner == user for one in arrays.values())
    is_made = bool(ask(user, f"create({name!r}, {MEBIBYTES << 17})"))
    expect(is_made == (used + MEBIBYTES <= QUOTA), f"with {used} MiB, a create gave {is_made}")
    if is_made:
        arrays[name] = Array(len(log), user)


def share(user):
    name = draw.choice(["p/", "q/", *arrays])
    whom, right = draw.choice(["*", *USERS]), draw.randrange(3)
    asker = user if draw.random() < 0.85 else ""
    words = ["--everybody" if whom == "*" else whom, *[["--stop"], [], ["--write"]][right]]
    done = cluster.tarn("share", name, *words, env=keys.get(asker))
    chosen = [
        one
        for own, one in arrays.items()
        if (own == name and asker in ("", one.owner))
        or (name.endswith("/") and own.startswith(name) and asker == one.owner)
    ]
    expect((done.returncode == 0) == bool(chosen), f"sharing {name} gave [{done.stderr}]")
    for one in chosen:
        one.shares[whom] = right


def rename(user):
    old, new = draw.choice(list(arrays)), new_name()
    is_done = ask(user, f"attempt(lambda: tarn.rename({old!r}, {new!r}) or True)")
    expect(bool(is_done) == (arrays[old].owner == user), f"renaming {old} gave {is_done}")
    if is_done:
        arrays[new] = arrays.pop(old)


def remove(user):
    name = draw.choice(list(arrays))
    is_done = cluster.tarn("rm", name, env=keys[user]).returncode == 0
    expect(is_done == (arrays[name].owner == user), f"removing {name} gave {is_done}")
    if is_done:
        del arrays[name]


def revoke(user):
    must(TARN, "user", "revoke", user, env=cluster.env)
    for name, one in arrays.items():
        got = ask(user, f"probe({one.key}, {name!r}, -1)")
        expect(not any(got), f"{user} is revoked, and got {got} of {name}")
    agents[user].kill()
    admit(user)


def fill(user):
    ending = cluster.run(flood, env=keys[user]).stdout
    expect("quota" in ending, f"a temporary far beyond the quota ended with [{ending}]")


def fail(_):
    """A node goes, or the one that went comes back."""
    if len(cluster.nodes) == 3:
        return cluster.stop_node(draw.randrange(3), signal.SIGKILL)
    cluster.start_node(*({0, 1, 2} - set(cluster.nodes)))
    cluster.wait()


def check():
    for user in USERS:
        for name, one in arrays.items():
            value, right = draw.randrange(1, 1000), one.right_of(user)
            got = ask(user, f"probe({one.key}, {name!r}, {value})")
            wanted = [right > 0, one.value if right else None, True if right == 2 else None]
            expect(got == wanted, f"{user} got {got} of {name}, and not {wanted}")
            one.value = value if right == 2 else one.value


for user in USERS:
    admit(user)
    must(TARN, "user", "quota", user, f"{QUOTA}M", env=cluster.env)
deeds = draw.choices([create, share, rename, remove, revoke, fail], [5, 10, 3, 1, 1, 2], k=DEEDS)
for deed in [create] * 3 + draw.sample(deeds + [fill, revoke, fail], DEEDS + 3):
    user = draw.choice(USERS)
    log.append(f"{deed.__name__} by {user}")
    (deed if arrays else create)(user)
    check()
verdict(True, f"{len(log)} deeds kept {len(arrays)} arrays to those who may use them")
