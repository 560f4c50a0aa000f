"""Machines that are network namespaces, on a bridge in a namespace that the case makes for itself.

Import this before `rig`. The case's programs run at the address of CALLER. The case has its own mounts too, so it can have its own names.
"""

import os
import subprocess
import sys

if "CASE_HAS_A_NETWORK" not in os.environ:
    for _flags in ("-nm", "-rnm"):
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
import fcntl
import json
import queue
import socket
import struct
import threading
import time

import rig

CALLER, PORT = 200, 7000

# Repeats each kind of call that it is given, on a thread of its own, until its input ends. It checks every answer.
# It prints the kind, start, end and error of each kind's first call, and of any that fails or takes over half a second.
PROBE = r"""
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
void require(bool right) { if (!right) throw std::runtime_error("WRONG ANSWER"); }
int main(int count, char** kinds) {
  std::atomic<bool> going = true;
  std::vector<std::jthread> threads;
  const Index size = std::getenv("SIZE") ? std::atol(std::getenv("SIZE")) : 1 << 19;
  for (const std::string kind : std::vector<std::string>(kinds + 1, kinds + count)) {
    const bool small = kind == "element" || kind == "loop";
    const Index n = small ? 40 : size, blocks = std::getenv("BLOCKS") ? std::atol(std::getenv("BLOCKS")) : 32;
    const auto line = tarn::Domain(n).distributed(tarn::Distribution::block_cyclic, {small ? 1 : n / blocks});
    const auto a = tarn::create<unsigned long>(kind + std::to_string(getpid()), line);
    const auto drawn = [](Index round, Index k) { return tarn::Random(round, k)(); };
    const auto fill = [=](Index round) { tarn::forall(line, [=](Index k) { a(k) = drawn(round, k); }); };
    if (kind == "get" || kind == "lookups") fill(0);
    const auto call = [=](Index round) {
      if (kind == "element") a(round % n) = round, require(a(round % n) == static_cast<unsigned long>(round));
      if (kind == "loop") tarn::forall(line, [=](Index k) { a(k) = a(k * 7 % n) + 1; });
      if (kind == "fill") fill(round);
      if (kind == "scatter") tarn::forall(line, [=](Index k) { a(tarn::Random(round, k).below(n)) += 1; });
      if (kind == "get") require(a.get()[round % n] == drawn(0, round % n));
      if (kind == "put") {
        std::vector<unsigned long> values(n);
        for (Index k = 0; k < n; ++k) values[k] = drawn(round, k);
        a.put(values);
      }
      if (kind == "lookups")
        require(0 == tarn::reduce(line, tarn::sum, [=](Index k) { const Index at = tarn::Random(round, k).below(n); return long{a(at) != drawn(0, at)}; }));
    };
    threads.emplace_back([=, &going] {
      for (Index round = 0; going; ++round, std::this_thread::sleep_for(std::chrono::milliseconds(small ? 20 : 200))) {
        const double began = now();
        std::string error;
        try { call(round); } catch (const std::exception& e) { error = e.what(); }
        for (char& c : error) c = c == '\n' ? ' ' : c;
        if (round == 0 || !error.empty() || now() - began > 0.5) std::printf("%s %f %f %s\n", kind.c_str(), began, now(), error.c_str()), std::fflush(stdout);
      }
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


def probe() -> str:
    if "PROBE" not in os.environ:
        os.environ["PROBE"] = str(rig.program(PROBE))
    return os.environ["PROBE"]


class Machines(rig.Cluster):
    """`before` runs once the network is there, and before any node starts.

    A node in a session of its own has its own share of the cores. Otherwise its workers give way to every other test,
    but builds in the idle class give way to it, which suits a case that runs alone.
    """

    def __init__(
        self,
        count: int,
        *flags: object,
        each: int = 1,
        memory: str = "1G",
        host=address,
        before=lambda cluster: None,
        own_sessions: bool = True,
    ) -> None:
        self.each, self.own_sessions = each, own_sessions
        self.dir, self.spaces, self.nodes, self.round_trips = rig.SCRATCH / "setup", {}, {}, {}
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{rig.BIN}/../lib/python:{rig.BIN}/../python",
        }
        atexit.register(self.down)
        self.shell(
            CALLER,
            f"ip link set lo up; ip link add name eth0 type bridge; ip addr add {address(CALLER)}/24 dev eth0; ip link set eth0 address {mac(CALLER)} up",
        )
        for k in range(count):
            self.add_machine(k)
        before(self)
        rig.must(
            rig.TARN,
            "init",
            "--dir",
            self.dir,
            "--port",
            PORT,
            "--threads",
            1,
            "--memory",
            memory,
            "--nodes-per-host",
            each,
            *flags,
            *map(host, range(count)),
        )
        for k in range(count * each):
            self.start_node(k)
        self.wait_until(lambda s: s["serving"] and all(n["state"] == "up" for n in s["nodes"]))

    def add_machine(self, k: int) -> None:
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

    def enter(self, machine: int) -> list[str]:
        return [] if machine == CALLER else ["nsenter", "-n", "-t", str(self.spaces[machine].pid)]

    def shell(self, machine: int, command: str) -> str:
        return rig.must(*self.enter(machine), "sh", "-ec", command)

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
            self.enter(k // self.each) + words,
            stdout=subprocess.DEVNULL,
            stderr=open(f"node-{k}.log", "a"),
            start_new_session=self.own_sessions,
        )

    def kill_node(self, k: int) -> None:
        self.nodes[k].kill()
        self.nodes[k].wait()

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

    def cut(self, a: int, b: int, lost: bool = True) -> None:
        """All that either sends to the other is lost without a word, as it is addressed to the sender itself."""
        for one, other in ((a, b), (b, a)):
            self.shell(
                one,
                f"ip neigh replace {address(other)} lladdr {mac(one if lost else other)} nud permanent dev eth0",
            )

    def throttle(self, k: int, mbit: float, queue_ms: int = 50) -> None:
        for machine, device in ((CALLER, f"v{k}"), (k, "eth0")):
            self.shell(
                machine,
                f"tc qdisc add dev {device} root tbf rate {mbit}mbit burst 32k latency {queue_ms}ms"
                if mbit
                else f"tc qdisc del dev {device} root",
            )

    def delay(self, k: int, round_trip: float) -> None:
        """Each packet to or from the machine is held for half of `round_trip`. None is lost."""
        if k not in self.round_trips:
            self._add_delay_line(k)
        self.round_trips[k] = round_trip
        self.shell(
            CALLER,
            f"ip link set v{k} master far{k}; ip link set out{k} master eth0"
            if round_trip
            else f"ip link set v{k} master eth0; ip link set out{k} nomaster",
        )

    def _add_delay_line(self, k: int) -> None:
        if not os.access("/dev/net/tun", os.W_OK):
            rig.undecided("tap devices are not allowed here")
        self.round_trips[k] = 0
        ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for end, device in zip(ends, (f"in{k}", f"out{k}")):
            fcntl.ioctl(
                end, 0x400454CA, struct.pack("16sH", device.encode(), 0x1002)
            )  # TUNSETIFF: a tap, with no header.

        def hold(end: int, held: queue.SimpleQueue) -> None:
            while True:
                packet = os.read(end, 2048)
                held.put((time.monotonic() + self.round_trips[k] / 2, packet))

        def release(end: int, held: queue.SimpleQueue) -> None:
            while True:
                due, packet = held.get()
                time.sleep(max(0, due - time.monotonic()))
                os.write(end, packet)

        self.shell(
            CALLER,
            f"ip link add name far{k} type bridge; ip link set far{k} up; ip link set in{k} master far{k} up; ip link set out{k} up",
        )
        for source, sink in (ends, ends[::-1]):
            held = queue.SimpleQueue()
            threading.Thread(target=hold, args=(source, held), daemon=True).start()
            threading.Thread(target=release, args=(sink, held), daemon=True).start()

    def measure(
        self, kinds: str, begin, end, seconds: float, machine: int = CALLER, **env: str
    ) -> tuple[dict[str, float], list[str]]:
        """Runs a PROBE through a fault. Gives the longest wait of each kind of call, and the errors."""
        child = self.start(*self.enter(machine), probe(), *kinds.split(), env=env)
        first = {}
        while len(first) < len(kinds.split()):
            line = child.stdout.readline().split(maxsplit=3)
            if len(line) != 3:
                return {}, [" ".join(line[3:]) or child.stderr.read()[-300:]]
            first[line[0]] = float(line[2]) - float(line[1])
        time.sleep(1)
        began = time.monotonic()
        begin()
        time.sleep(seconds)
        end()
        child.stdin.close()
        calls = [line.split(maxsplit=3) for line in child.stdout.read().splitlines()]
        if os.environ.get("VERBOSE"):
            print(
                [
                    (c[0], round(float(c[1]) - began), round(float(c[2]) - float(c[1]), 1))
                    for c in calls
                    if float(c[2]) - float(c[1]) > 3
                ]
            )
        waits = {
            kind: max([float(c[2]) - max(float(c[1]), began) for c in calls if c[0] == kind] + [0])
            for kind in first
        }
        return waits, [f"{c[0]}: {c[3]}" for c in calls if len(c) > 3] + (
            [f"the program ended with {child.returncode}"] if child.wait() else []
        )


class Names:
    """The only name server that the case's processes know. It has the name `mK.test` for machine K."""

    def __init__(self) -> None:
        self.unanswered: set[int] = set()  # Questions about these machines get no answer.
        self.delay = 0.0
        for name, text in (
            ("resolv.conf", f"nameserver {address(CALLER)}\n"),
            ("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
        ):
            (rig.SCRATCH / name).write_text(text)
            rig.must("mount", "--bind", rig.SCRATCH / name, f"/etc/{name}")

    def serve(self, _cluster: object = None) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address(CALLER), 53))
        threading.Thread(target=self._answer, daemon=True).start()

    def _answer(self) -> None:
        while True:
            query, asker = self.socket.recvfrom(512)
            end = query.index(0, 12) + 5
            label = query[13 : 13 + query[12]]
            machine = int(label[1:]) if label[:1] == b"m" and label[1:].isdigit() else None
            if machine in self.unanswered:
                continue
            known = machine is not None and query[end - 3] == 1
            record = (
                b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address(machine))
                if known
                else b""
            )
            reply = (
                query[:2]
                + bytes([0x85, 0x83 if machine is None else 0x80, 0, 1, 0, known, 0, 0, 0, 0])
                + query[12:end]
                + record
            )
            threading.Timer(self.delay, self.socket.sendto, (reply, asker)).start()


def name(machine: int) -> str:
    return f"m{machine}.test"


def told(waits: dict[str, float], errors: list[str]) -> str:
    return f"longest waits: {', '.join(f'{kind} {wait:.1f} s' for kind, wait in waits.items())}; {len(errors)} errors {errors[:1]}"
