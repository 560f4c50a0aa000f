"""A user's write takes effect, and gives him the owner's newer value, long after his share was stopped or his key revoked."""

import time

from rig import TARN, Cluster, must, program, undecided, verdict

owner = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const auto a = tarn::create<long>(words[1], tarn::Domain(4));
  tarn::share(words[1], words[2], tarn::Right::write);
  tarn::step(tarn::exclusive(a), [&] {
    std::puts("locked"), std::fflush(stdout), std::getchar();
    a(0) = 424242;  // Written, and saved, after the right has ended.
  });
  std::getchar();
  std::printf("%ld\n", long(a(0)));
}"""
)
GUEST = """
import sys, tarn
a = tarn.open(sys.argv[1]); a[1]
print(flush=True); input()
try: print("got", a.fetch_add(0, 1))
except tarn.Error as error: print(type(error).__name__, str(error)[:150])
"""
cluster = Cluster(3)


def key(user):
    must(TARN, "user", "key", user, "--to", user, env=cluster.env)
    return {"TARN_CLUSTER": f"{user}/cluster.toml"}


def tell(child):
    child.stdin.write("\n"), child.stdin.flush()


def trial(user, revokes, waits):
    name, his = f"for-{user}", key(user)
    holder = cluster.start(owner, name, user, env=ann)
    holder.stdout.readline()
    guest = cluster.start("/usr/bin/python3", "-c", GUEST, name, env=his)
    guest.stdout.readline()
    if waits:
        tell(guest), time.sleep(1)
    if revokes:
        must(TARN, "user", "revoke", user, env=cluster.env)
    else:
        must(TARN, "share", name, user, "--stop", env=ann)
    if not waits:
        tell(guest)
    time.sleep(1)
    tell(holder)
    said = guest.stdout.readline().strip()
    time.sleep(1), tell(holder)
    value = int(holder.stdout.readline())
    print(user, said, value)
    return said, value


ann = key("ann")
if trial("dan", False, False)[1] != 424242:
    undecided("the control's write was applied")
wrong = [
    f"After {what} had returned, his fetch_add ended with '{said[:30]}' and left ann's 424242 as {value}"
    for what, (said, value) in (
        ("`tarn share --stop`", trial("bob", False, True)),
        ("`tarn user revoke`", trial("cy", True, True)),
    )
    if value != 424242
]
verdict(not wrong, "; ".join(wrong) or "waiting writes ended with their rights")
