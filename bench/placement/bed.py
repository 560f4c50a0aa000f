"""A cluster in network namespaces on this machine, with shaped links and one core for each node."""

import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

BIN = Path(__file__).resolve().parents[2] / "build" / "bin"
NODES_PER_RACK = 4
NEAR_US, FAR_US = 200, 1000  # Round trips.
MBIT = 2500

# The switch drops nothing, so it is the senders' buffers that bound its queues.
SETTINGS = ["net.ipv4.tcp_wmem=4096 262144 1048576", "net.ipv4.tcp_slow_start_after_idle=0"]


def address(host: int) -> str:
    return f"198.18.{(host + 1) // 256}.{(host + 1) % 256}"


def call(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def reference_lines(*words: object) -> str:
    """What the nightly run must print, for its --lat, --lon, --cycles and --sweeps."""
    kept = BIN.parent / f"nightly-lines-{'-'.join(map(str, words))}"
    reference = BIN / "nightly-reference"
    if not kept.exists() or kept.stat().st_mtime < reference.stat().st_mtime:
        kept.write_text(call(reference, *map(str, words)))
    return kept.read_text()


class Bed:
    """Hosts 0 to `nodes` - 1 run nodes, and one more runs programs. `stack` takes it all down."""

    def __init__(
        self,
        nodes: int,
        stack: ExitStack,
        bin: Path = BIN,
        memory: str = "4G",
        round_trips_us: tuple[int, int] = (NEAR_US, FAR_US),
        data: Path = BIN.parent,
    ) -> None:
        self.bin, self.memory, self.round_trips_us = bin, memory, round_trips_us
        # Added to each packet to or from the host, once its rate has been set again.
        self.delays_us = [0.0] * (nodes + 1)
        self.nodes = nodes
        self.stack = stack
        self.spaces = [f"tarn-bed-{os.getpid()}-{host}" for host in range(nodes + 1)]
        cores = sorted(os.sched_getaffinity(0))
        self.cores = [cores[node % len(cores)] for node in range(nodes)]
        self.spare_cores = cores[nodes:] or cores
        if len(cores) <= nodes:
            print(f"With {len(cores)} cores, the nodes can't have one each to themselves.")
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=data)))
        self.cluster_file = self.folder / "cluster.toml"
        self.switch = self.connect()
        self.processes = self.start_nodes()

    def on(self, host: int) -> list[str]:
        """What to put before a command in order to run it on a host."""
        cores = [self.cores[host]] if host < self.nodes else self.spare_cores
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        return ["ip", "netns", "exec", self.spaces[host], *pinned]

    def start(self, command: list[str | Path], stack: ExitStack) -> subprocess.Popen[str]:
        pipe = subprocess.PIPE
        process = stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))
        stack.callback(process.kill)
        return process

    def connect(self) -> subprocess.Popen[str]:
        command: list[str | Path] = [*self.on(self.nodes), BIN / "bench-placement-switch"]
        command += map(str, self.round_trips_us)
        for host, space in enumerate(self.spaces):
            call("ip", "netns", "add", space)
            self.stack.callback(call, "ip", "netns", "delete", space)
            command += [space, str(host // NODES_PER_RACK)]
        # Entering a namespace hides the others' names, so the switch starts outside.
        switch = self.start(command[command.index("taskset") :], self.stack)
        if switch.stdout is None or switch.stdout.readline() != "ready\n":
            raise RuntimeError("the switch did not start. It needs root and /dev/net/tun")
        for host, space in enumerate(self.spaces):
            call("ip", "-n", space, "address", "add", f"{address(host)}/16", "dev", "bed")
            call("ip", "-n", space, "link", "set", "bed", "mtu", "60000", "up")
            call("ip", "-n", space, "link", "set", "lo", "up")
            call(*self.on(host), "sysctl", "-w", *SETTINGS)
            print(host, MBIT, 0, file=switch.stdin, flush=True)
        return switch

    def start_nodes(self) -> list[subprocess.Popen[str]]:
        hosts = [f"{address(node)}@rack{node // NODES_PER_RACK}" for node in range(self.nodes)]
        sizes = ["--threads", "1", "--memory", self.memory]
        call(self.bin / "tarn", "init", "--dir", self.folder, *sizes, *hosts)
        processes = [self.start_node(node) for node in range(self.nodes)]
        time.sleep(3)
        return processes

    def settings_of(self, node: int) -> dict[str, str]:
        """What to add to the node's environment."""
        return {}

    def start_node(self, node: int) -> subprocess.Popen[str]:
        command: list[str | Path] = [*self.on(node), "env"]
        command += [f"{name}={value}" for name, value in self.settings_of(node).items()]
        command += [self.bin / "tarn", "node", "--id", str(node), "--cluster", self.cluster_file]
        command += [
            "--dir",
            self.folder / f"node-{node}",
            "--log",
            self.folder / f"node-{node}.log",
        ]
        return self.start(command, self.stack)

    def pids(self, node: int) -> list[int]:
        """Of the node and its workers, which are all that its namespace holds."""
        return [int(pid) for pid in call("ip", "netns", "pids", self.spaces[node]).split()]

    def set_rate(self, node: int, mbit: float) -> None:
        print(node, mbit, self.delays_us[node], file=self.switch.stdin, flush=True)

    def set_rates(self, mbit: float) -> None:
        for node in range(self.nodes):
            self.set_rate(node, mbit)

    def pause(self, node: int, seconds: float) -> None:
        with self.paused(node):
            time.sleep(seconds)

    @contextmanager
    def paused(self, node: int) -> Iterator[None]:
        with ExitStack() as stack:
            for pid in self.pids(node):
                os.kill(pid, signal.SIGSTOP)
                stack.callback(os.kill, pid, signal.SIGCONT)
            yield

    def occupy(self, node: int, processes: int, stack: ExitStack) -> None:
        """Makes other work share the node's core."""
        for _ in range(processes):
            self.start([*self.on(node), "sh", "-c", "while :; do :; done"], stack)

    def describe(self) -> None:
        """Prints what the links really give."""
        for name, host in ("in a rack", 1), ("between racks", self.nodes - 1):
            pings = call(*self.on(0), "ping", "-c", "200", "-i", "0.002", address(host))
            times = sorted(float(ms) for ms in re.findall(r"time=([\d.]+)", pings))
            with ExitStack() as stack:
                self.start([*self.on(host), "iperf3", "--server"], stack)
                time.sleep(0.3)
                sent = call(*self.on(0), "iperf3", "-c", address(host), "-t", "1", "-f", "m")
            rate = re.findall(r"([\d.]+) Mbits/sec.*receiver", sent)[0]
            print(f"{name}: round trip {times[len(times) // 2] * 1000:.0f} us, {rate} Mbit/s")
