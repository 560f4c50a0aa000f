"""Nodes on machines of their own: each is a network namespace, on a bridge in a namespace that the case makes for itself.

Import this before `rig`. The case's own programs run at the address of CALLER.
"""

import os
import subprocess
import sys

if "CASE_HAS_A_NETWORK" not in os.environ:
    for _flags in ("-n", "-rn"):
        if (
            subprocess.run(
                ["unshare", _flags, "ip", "link", "add", "name", "probe", "type", "bridge"],
                capture_output=True,
            ).returncode
            == 0
        ):
            os.execvpe(
                "unshare",
                ["unshare", _flags, sys.executable, *sys.argv],
                os.environ | {"CASE_HAS_A_NETWORK": "1"},
            )
    print("UNDECIDED: network namespaces are not allowed here")
    sys.exit(2)

import atexit
import json
import time

import rig

CALLER = 200

# Reads and writes one element of each of 40 blocks, and runs a loop, each on a thread of its own, until its input ends.
# It prints each call's kind, start and end in seconds, and its error if any.
PROBE = r"""
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
int main() {
  using tarn::Index;
  const std::string me = std::to_string(getpid());
  const auto line = tarn::Domain(40).distributed(tarn::Distribution::block_cyclic, {1});
  const auto a = tarn::create<long>("a" + me, line), b = tarn::create<long>("b" + me, line);
  std::atomic<bool> going = true;
  const auto repeat = [&](const char* kind, auto call) {
    return std::jthread([=, &going] {
      for (Index n = 0; going; ++n, std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
        const double began = now();
        std::string error;
        try { call(n); } catch (const tarn::Error& e) { error = e.what(); }
        if (n == 0 || !error.empty() || now() - began > 0.5) std::printf("%s %f %f %s\n", kind, began, now(), error.c_str()), std::fflush(stdout);
      }
    });
  };
  const std::jthread threads[]{repeat("read", [=](Index n) { [[maybe_unused]] const long value = a(n % 40); }), repeat("write", [=](Index n) { a(n % 40) = n; }),
                               repeat("loop", [=](Index) { tarn::forall(line, [=](Index k) { b(k) = b(k * 7 % 40) + 1; }); })};
  std::jthread heavy;  // HEAVY adds a fourth, which repeats one thing to an array of 32 MiB.
  if (const char* what = std::getenv("HEAVY")) {
    constexpr Index size = 4 << 20;
    const auto c = tarn::create<unsigned long>("c" + me, tarn::Domain(size).distributed(tarn::Distribution::block_cyclic, {1 << 15}));
    const auto fill = [=](Index n) { tarn::forall(c.domain(), [=](Index k) { c(k) = tarn::Random(n, k)(); }); };
    fill(0);
    heavy = repeat("heavy", [=, what = std::string(what), values = c.get()](Index n) {
      if (what == "fill") fill(n);
      if (what == "get") c.get();
      if (what == "put") c.put(values);
      if (what == "lookups") tarn::reduce(tarn::Domain(size / 4), tarn::sum, [=](Index k) { return +c(tarn::Random(n, k).below(size)); });
    });
  }
  while (std::getchar() != EOF) {}
  going = false;
}
"""


def address(machine: int) -> str:
    return f"10.9.0.{machine + 1}"


def mac(machine: int) -> str:
    return f"02:00:00:00:00:{machine + 1:02x}"


class Machines(rig.Cluster):
    def __init__(self, count: int, memory: str = "1G") -> None:
        self.dir, self.spaces, self.nodes = rig.SCRATCH / "setup", {}, {}
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{rig.BIN}/../lib/python",
        }
        atexit.register(self.down)
        self.shell(
            CALLER,
            f"ip link set lo up; ip link add name eth0 type bridge; ip addr add {address(CALLER)}/24 dev eth0; ip link set eth0 address {mac(CALLER)} up",
        )
        rig.must(
            rig.TARN,
            "init",
            "--dir",
            self.dir,
            "--threads",
            1,
            "--memory",
            memory,
            *map(address, range(count)),
        )
        for k in range(count):
            self.spaces[k] = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self.spaces[k].stdout.readline()
            self.shell(
                CALLER,
                f"ip link add name v{k} type veth peer name eth0 address {mac(k)} netns {self.spaces[k].pid}; ip link set v{k} master eth0 up",
            )
            self.shell(
                k, f"ip link set lo up; ip addr add {address(k)}/24 dev eth0; ip link set eth0 up"
            )
            self.start_node(k)
        self.wait_until(lambda s: s["serving"] and all(n["state"] == "up" for n in s["nodes"]))

    def enter(self, machine: int) -> list[str]:
        return [] if machine == CALLER else ["nsenter", "-n", "-t", str(self.spaces[machine].pid)]

    def shell(self, machine: int, command: str) -> None:
        rig.must(*self.enter(machine), "sh", "-ec", command)

    def start_node(self, k: int) -> None:
        words = [
            str(rig.TARN),
            "node",
            "--cluster",
            self.env["TARN_CLUSTER"],
            "--id",
            str(k),
            "--dir",
            f"node-{k}",
            "--one-user",
        ]
        self.nodes[k] = subprocess.Popen(
            self.enter(k) + words,
            stdout=subprocess.DEVNULL,
            stderr=open(f"node-{k}.log", "a"),
            start_new_session=True,  # Or its workers would give way to every other test.
        )

    def pid(self, node: int) -> int:
        return self.nodes[node].pid

    def down(self) -> None:
        for process in [*self.nodes.values(), *self.spaces.values()]:
            process.kill()
            process.wait()

    def status(self, machine: int = CALLER) -> dict:
        return json.loads(
            self.run(*self.enter(machine), rig.TARN, "status", "--json").stdout
            or '{"serving": false, "nodes": [], "groups": []}'
        )

    def wait_until(self, test, seconds: float = 40) -> None:
        end = time.monotonic() + seconds
        while not test(self.status()):
            if time.monotonic() > end:
                rig.undecided("the cluster did not get to the state that the case needs")
            time.sleep(0.2)

    def cut(self, pairs: list[tuple[int, int]], lost: bool = True, both_ways: bool = True) -> None:
        """All that the first of a pair sends to the second is lost without a word, as it is addressed to the sender itself."""
        for a, b in pairs + [(b, a) for a, b in pairs if both_ways]:
            self.shell(
                a,
                f"ip neigh replace {address(b)} lladdr {mac(a if lost else b)} nud permanent dev eth0",
            )

    def throttle(self, k: int, mbit: float, queue_ms: int = 50) -> None:
        for machine, device in ((CALLER, f"v{k}"), (k, "eth0")):
            self.shell(
                machine,
                f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 128k latency {queue_ms}ms"
                if mbit
                else f"tc qdisc del dev {device} root",
            )

    def measure(
        self, begin, end, seconds: float, loads: tuple[str, ...] = ("",)
    ) -> tuple[dict[str, float], list[str]]:
        """Runs a PROBE for each load through a fault. Gives the longest wait of each kind of call, and the errors."""
        program = rig.SCRATCH / "program"
        if not program.exists():
            rig.program(PROBE)
        children = [self.start(program, env={"HEAVY": load} if load else {}) for load in loads]
        first = [
            child.stdout.readline()
            for child, load in zip(children, loads)
            for _ in range(4 if load else 3)
        ]
        if any(len(line.split()) != 3 for line in first):
            rig.undecided(f"calls fail with no fault: {first}")
        time.sleep(1)
        began = time.monotonic()
        begin()
        time.sleep(seconds)
        end()
        for child in children:
            child.stdin.close()
        calls = [
            line.split(maxsplit=3)
            for child in children
            for line in child.stdout.read().splitlines()
        ]
        waits = {
            kind: max([float(c[2]) - max(float(c[1]), began) for c in calls if c[0] == kind] + [0])
            for kind in ("read", "write", "loop", "heavy")[: 3 + any(loads)]
        }
        return waits, [c[3] for c in calls if len(c) > 3]


def told(waits: dict[str, float], errors: list[str]) -> str:
    return f"longest waits: {', '.join(f'{kind} {wait:.1f} s' for kind, wait in waits.items())}; {len(errors)} errors {errors[:1]}"
