"""A node that was given up for dead, and started anew on another machine under its name, undoes no saved write when its old machine wakes.

Machine 1 hangs. Its name is pointed at machine 3, where node 1 starts on an empty folder and becomes `up`. Then machine 1 wakes.
It wakes while node 0 is cut off along with it, as in one rack.
"""
import _network as net
import os, signal, subprocess, time
import rig

ADDER = """
import sys, select, tarn
a = tarn.open('a')
print('ready', flush=True)
k = 0
while not select.select([sys.stdin], [], [], 0.005)[0]:
    k = (k + 1) % 12
    try: print(k, a.fetch_add(k, 1), flush=True)
    except tarn.Error as error: print('error', error, file=sys.stderr)
"""
hosts = rig.SCRATCH / "hosts"


def point(machine):
    hosts.write_text(
        "".join(f"{net.address(m)} {net.name(k)}\n" for k, m in enumerate((0, machine, 2)))
    )


point(1), rig.must("mount", "--bind", hosts, "/etc/hosts")
cluster = net.Machines(3, host=net.name)
cluster.add_machine(3)
make = rig.program(
    '#include <tarn/tarn.hpp>\nint main() { tarn::create<long>("a", tarn::Domain(12).distributed(tarn::Distribution::block, {1})); }'
)
rig.must(make, env=cluster.env)


def whole(s):
    return s["serving"] and all(n["state"] == "up" for n in s["nodes"])


def adder(machine):
    out = open(f"adder-{machine}", "w")
    return subprocess.Popen(
        [*cluster.enter(machine), "/usr/bin/python3", "-c", ADDER],
        env=os.environ | cluster.env,
        stdin=subprocess.PIPE,
        stdout=out,
        stderr=open(f"errors-{machine}", "w"),
    )


adders = {m: adder(m) for m in (0, 2)}
time.sleep(2)
old = cluster.nodes["old"] = cluster.nodes[1]
old.send_signal(signal.SIGSTOP), cluster.shell(net.CALLER, "ip link set v1 nomaster")
time.sleep(2)
point(3)
cluster.nodes[1] = subprocess.Popen(
    [
        *cluster.enter(3),
        str(rig.TARN),
        "node",
        "--cluster",
        cluster.env["TARN_CLUSTER"],
        "--id",
        "1",
        "--dir",
        "new-1",
        "--one-user",
    ],
    stderr=open("new-1.log", "w"),
)
cluster.wait_until(whole, 100)
time.sleep(2)
pairs = [(a, b) for a in (0, 1) for b in (2, 3)]
for pair in pairs:
    cluster.cut(*pair)
cluster.shell(net.CALLER, "ip link set v1 master eth0"), old.send_signal(signal.SIGCONT)
time.sleep(10)
old.kill(), old.wait(), cluster.shell(net.CALLER, "ip link set v1 master eth0")
for pair in pairs:
    cluster.cut(*pair, lost=False)
time.sleep(2)
for child in adders.values():
    child.communicate(b"\n", timeout=100)
tickets = [tuple(map(int, line.split())) for m in adders for line in list(open(f"adder-{m}"))[1:]]
errors = [line for m in adders for line in open(f"errors-{m}")]
total = cluster.python("import tarn; print(tarn.open('a')[...].sum())")
ended = {k: p.poll() for k, p in cluster.nodes.items() if k != "old" and p.poll() is not None}
twice = len(tickets) - len(set(tickets))
rig.verdict(
    twice == 0 and not ended and int(total.stdout or -1) >= len(tickets),
    f"{len(tickets)} increments were acknowledged, and the array holds {total.stdout or total.stderr[-100:]}; {twice} tickets were given twice; nodes that ended: {ended}; {len(errors)} errors {errors[:1]}",
)
