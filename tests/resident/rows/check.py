"""Checks drawn bodies, resident and not, against a plain loop. See docs/internals/checking.md."""

import argparse
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bodies import Body
from mistakes import CAUGHT_BY, MISTAKES

HERE = Path(__file__).resolve().parent
PLUGIN = HERE.parents[2] / "src/compiler_plugin/gcc"
BODIES_IN_A_BATCH = 50


def call(*command: object, **more: object) -> "subprocess.CompletedProcess[str]":
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, **more)  # type: ignore


def must(*command: object) -> str:
    done = call(*command)
    if done.returncode != 0:
        sys.exit(done.stderr[:3000])
    return done.stdout


class Rig:
    def __init__(self, tarn: Path, folder: Path) -> None:
        self.tarn, self.folder = tarn, folder
        self.resident_iterations = 0
        must(tarn, "c++", "-O1", "-c", HERE / "main.cpp", "-o", folder / "main.o")

    def wrong_in(self, seeds: range, policies: list[str], plugin: Path | None = None) -> list[str]:
        with tempfile.TemporaryDirectory(dir=self.folder) as name:
            source, program = Path(name, "bodies.cpp"), Path(name, "bodies")
            bodies = "\n".join(Body(seed).source() for seed in seeds)
            source.write_text(f'#include "harness.hpp"\nvoid check_all() {{\n{bodies}\n}}\n')
            level = "-O2" if seeds.start // BODIES_IN_A_BATCH % 3 == 2 else "-O3"
            words = ["-w", level, "-fchecking", "-I", HERE, source, self.folder / "main.o"]
            command = shlex.split(must(self.tarn, "c++", "--show", *words, "-o", program))
            if plugin:
                command = [re.sub("^-fplugin=.*", f"-fplugin={plugin}", word) for word in command]
            must(*command)
            return [line for policy in policies for line in self.run(program, seeds, policy)]

    def run(self, program: Path, seeds: range, policy: str) -> list[str]:
        cluster = str(self.folder / "cluster/cluster.toml")
        settings = {"TARN_CLUSTER": cluster, "TARN_POLICY": policy, "TARN_REPORT": "1"}
        done = call(program, env=os.environ | settings)
        counts = re.findall(r"(\d+) iterations ran in the program", done.stderr)
        self.resident_iterations += sum(map(int, counts))
        lines = done.stdout.splitlines()
        wrong = [f"{line} ({policy})" for line in lines if not line.endswith(" right")]
        if done.returncode != 0 or len(lines) != len(seeds) or (policy == "program" and not counts):
            wrong.append(f"{seeds.start + len(lines)} ended with {done.returncode}: {done.stderr}")
        return wrong

    def plugin_with(self, mistake: str) -> Path:
        file, right, wrong = MISTAKES[mistake]
        text = (PLUGIN / file).read_text()
        assert text.count(right) == 1, mistake
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        (folder / file).write_text(text.replace(right, wrong))
        others = [
            self.folder / f"{each.stem}.o" for each in PLUGIN.glob("*.cpp") if each.name != file
        ]
        must("g++", "-shared", self.compiled(folder / file, folder), *others, "-o", folder / "p.so")
        return folder / "p.so"

    def compiled(self, source: Path, folder: Path) -> Path:
        headers = must("g++", "-print-file-name=plugin").strip() + "/include"
        flags = ["-std=c++20", "-fPIC", "-fno-rtti", "-I", PLUGIN.parents[1], "-isystem", headers]
        must("g++", *flags, "-c", source, "-o", folder / f"{source.stem}.o")
        return folder / f"{source.stem}.o"


def check(rig: Rig, batches: list[range], pool: ThreadPoolExecutor) -> bool:
    def policies(batch: range) -> list[str]:
        return ["program", "workers" if batch.start // BODIES_IN_A_BATCH % 2 else "random"]

    count = 0
    for wrong in pool.map(lambda batch: rig.wrong_in(batch, policies(batch)), batches):
        for line in wrong:
            print(f"WRONG {line}\n{Body(int(line.split()[0])).source()}", flush=True)
        count += len(wrong)
    bodies = sum(map(len, batches))
    print(f"{bodies} bodies, {rig.resident_iterations} resident iterations, {count} wrong")
    return count == 0


def plant(rig: Rig, batches: list[range], pool: ThreadPoolExecutor, names: list[str]) -> bool:
    def attempt(mistake: str, seeds: range) -> None:
        if mistake in caught:
            return
        if wrong := rig.wrong_in(seeds, ["program"], plugins[mistake]):
            caught.add(mistake)
            print(f"{mistake}: {wrong[0][:70]}", flush=True)

    names, caught = names or list(MISTAKES), set[str]()
    list(pool.map(lambda source: rig.compiled(source, rig.folder), PLUGIN.glob("*.cpp")))
    plugins = dict(zip(names, pool.map(rig.plugin_with, names)))
    known = [(name, range(seed, seed + 1)) for name, seed in CAUGHT_BY.items() if name in names]
    for tries in (known, [(name, batch) for batch in batches for name in names]):
        list(pool.map(lambda pair: attempt(*pair), tries))
    for name in set(names) - caught:
        print(f"{name}: MISSED")
    return caught == set(names)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--first", type=int, default=0, help="the first body (0)")
    add("--bodies", type=int, default=200, help="how many (200)")
    add("--plant", nargs="*", metavar="MISTAKE", help="require that these, or all, are caught")
    add("--build", type=Path, default=HERE.parents[2] / "build", help="Tarn's (build)")
    add("--jobs", type=int, default=min(4, len(os.sched_getaffinity(0))), help="batches at once")
    given = parser.parse_args()
    seeds = range(given.first, given.first + given.bodies)
    batches = [seeds[k:][:BODIES_IN_A_BATCH] for k in range(0, len(seeds), BODIES_IN_A_BATCH)]
    tarn = given.build.resolve() / "bin/tarn"
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(given.jobs) as pool:
        cluster = Path(name, "cluster")
        must(tarn, "up", "--dir", cluster, "--nodes", 3, "--threads", 1)
        try:
            rig = Rig(tarn, Path(name))
            if given.plant is not None:
                return 0 if plant(rig, batches, pool, given.plant) else 1
            return 0 if check(rig, batches, pool) else 1
        finally:
            call(tarn, "down", "--dir", cluster)


sys.exit(main())
