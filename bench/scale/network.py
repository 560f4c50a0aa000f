"""Starts many nodes together in network namespaces, with TLS, and counts what that costs.

The parts then follow in turn. `idle` watches for five seconds, `calm` is a nightly run, and `cut` is
one in which a machine is cut off for good. Their lines must equal the reference's. `lose` cuts off
that machine, and waits until its replicas have been rebuilt on others. It needs Debian's
iproute2, and root or user namespaces.
"""

import argparse
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hall import Hall, Machine, make_hub

IDLE_SECONDS = 5


def core_seconds() -> float:
    ticks = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            ticks += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def counted(hall: Hall, label: str) -> Iterator[None]:
    def totals() -> list[float]:
        return [
            time.monotonic(),
            core_seconds(),
            sum(machine.connections_accepted() for machine in hall.machines),
            sum(machine.bytes_sent() for machine in hall.machines) / 1e6,
            hall.logs().count("is slow"),
        ]

    before = totals()
    try:
        yield
    finally:
        line = "{}: {:.1f} s, {:.1f} core-s, {} connections, {:.0f} MB sent, {} found slow"
        print(line.format(label, *(now - then for now, then in zip(totals(), before))))


@contextmanager
def links_watched(hall: Hall, mbit: int) -> Iterator[None]:
    def totals() -> list[int]:
        return [n for one in hall.machines for n in (one.bytes_sent(), one.bytes_received())]

    began, before = time.monotonic(), totals()
    yield
    if mbit:
        most = mbit / 8 * 1e6 * (time.monotonic() - began)
        busy = [(now - then) / most for now, then in zip(totals(), before)]
        print(f"links busy: {statistics.mean(busy):.0%} on average, and {max(busy):.0%} at most")


def start(hall: Hall, limit: float) -> None:
    end = time.monotonic() + limit

    def pause() -> None:
        if time.monotonic() > end:
            sys.exit(f"The cluster had not started after {limit:g} s.")
        time.sleep(0.5)

    with counted(hall, "until every group serves"):
        hall.plug(hall.machines)
        while not (status := hall.status())["serving"]:
            pause()
    with counted(hall, "then until every node is up"):
        while {node["state"] for node in status["nodes"]} != {"up"}:
            pause()
            status = hall.status()


def nightly(hall: Hall, options: argparse.Namespace, part: str, lines: bytes) -> None:
    size = ["--lat", options.lat, "--lon", options.lon, "--cycles", options.cycles]
    with counted(hall, f"nightly, {part}"), links_watched(hall, options.mbit):
        run = subprocess.Popen([options.bin / "nightly", *size], stdout=subprocess.PIPE)
        if part == "cut":
            time.sleep(options.cut_after)
            if run.poll() is not None:
                sys.exit("The run ended before the cut. Lower --cut-after.")
            hall.plug(hall.machines[1:2], False)
        printed = run.communicate(timeout=options.limit)[0]
    if run.returncode or printed != lines:
        sys.exit(f"The run failed, or its lines differ from the reference's:\n{printed.decode()}")
    print("Its lines are right.")


def lose(hall: Hall, options: argparse.Namespace) -> None:
    end = time.monotonic() + options.repair_after + options.limit

    def pause() -> None:
        if time.monotonic() > end:
            sys.exit(f"The rebuild had not ended after {options.limit:g} s.")
        time.sleep(2)

    hall.plug(hall.machines[1:2], False)
    with counted(hall, "until the rebuild begins"):
        while "moving" not in hall.logs():
            pause()
    with counted(hall, "then until it ends"):
        while hall.status().get("groups_moving") != 0:
            pause()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="./run bench scale network",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    built = Path(__file__).resolve().parents[2] / "build/bin"
    parser.add_argument("parts", nargs="*", help="of idle, calm, cut and lose")
    parser.add_argument("--machines", type=int, default=300, help="each is a namespace")
    parser.add_argument("--each", type=int, default=1, help="nodes on a machine")
    parser.add_argument("--racks", type=int, default=10, help="among which the machines are shared")
    parser.add_argument("--mbit", type=int, default=0, help="each machine's link, or 0 for no cap")
    parser.add_argument("--mtu", type=int, default=1500, help="the largest packet")
    parser.add_argument("--tunnel", action="store_true", help="handle packets singly, as one does")
    parser.add_argument("--memory", default="256M", help="of each node")
    parser.add_argument("--tmpfs", action="store_true", help="keep the stores in memory")
    parser.add_argument("--lat", default="512", help="of the nightly run")
    parser.add_argument("--lon", default="640", help="of the nightly run")
    parser.add_argument("--cycles", default="1", help="of the nightly run")
    parser.add_argument("--cut-after", type=float, default=10, help="seconds into the run")
    parser.add_argument("--repair-after", type=int, default=600, help="seconds after the cut")
    parser.add_argument("--limit", type=float, default=600, help="seconds for the start or a run")
    parser.add_argument("--bin", type=Path, default=built, help="the folder that holds `tarn`")
    options = parser.parse_args()
    if unknown := set(options.parts) - {"idle", "calm", "cut", "lose"}:
        parser.error(f"there is no part named {unknown.pop()}")
    return options


def measure(options: argparse.Namespace, folder: Path) -> None:
    reference = [options.bin / "nightly-reference", options.lat, options.lon, options.cycles]
    lines = subprocess.check_output(reference) if set(options.parts) & {"calm", "cut"} else b""
    if options.tmpfs:
        subprocess.check_call(["mount", "-t", "tmpfs", "hall", folder])
    make_hub()
    link = options.mbit, options.mtu, not options.tunnel
    machines = [Machine(k, *link) for k in range(options.machines)]
    tarn = options.bin.resolve() / "tarn"
    settings = options.each, options.racks, options.memory, options.repair_after
    hall = Hall(tarn, folder, machines, *settings)
    start(hall, options.limit)
    for part in options.parts:
        if part == "idle":
            with counted(hall, "idle"):
                time.sleep(IDLE_SECONDS)
        elif part == "lose":
            lose(hall, options)
        else:
            nightly(hall, options, part, lines)


def main() -> None:
    options = parse_options()
    if "TARN_HALL" in os.environ:
        return measure(options, Path(os.environ["TARN_HALL"]))
    # It starts again where it sees no real network, and all that it starts ends with it.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    alone = ["unshare", "-nmpf" if os.getuid() == 0 else "-rnmpf", "--mount-proc", "--kill-child"]
    with tempfile.TemporaryDirectory(prefix="tarn-hall-", ignore_cleanup_errors=True) as folder:
        sys.exit(subprocess.call(alone + sys.orig_argv, env=os.environ | {"TARN_HALL": folder}))


if __name__ == "__main__":
    main()
