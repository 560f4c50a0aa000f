"""A running job never runs a rebuild of its shared library, even if that has no build ID."""

import signal
import time

from rig import SCRATCH, Cluster, must, program, undecided, verdict


def build_library(factor: float, build_id: str) -> None:
    (SCRATCH / "physics.cpp").write_text(f"double physics(double x) {{ return x * {factor}; }}\n")
    must(
        "g++",
        "-O2",
        "-shared",
        "-fPIC",
        "physics.cpp",
        "-o",
        "libphysics.so",
        f"-Wl,--build-id={build_id}",
    )


build_library(3.5, "sha1")
SOURCE = r"""
#include <algorithm>
#include <cstdio>
#include <tarn/tarn.hpp>
double physics(double);
int main(int, char** words) {
  const auto line = tarn::Domain{tarn::Index{4096}}.distributed(tarn::Distribution::block_cyclic, {128});
  const auto a = tarn::create<double>(words[1], line);
  while (std::getchar() == '\n') {
    try {
      tarn::forall(line, [=](tarn::Index k) { a(k) = physics(1); });
      std::printf("%ld of 4096 saved values are not main's\n", long(4096 - std::ranges::count(a.get(), physics(1))));
    } catch (const tarn::Error& error) { std::printf("error: %s\n", error.what()); }
    std::fflush(stdout);
  }
}
"""
job = program(SOURCE, f"-L{SCRATCH}", "-lphysics", f"-Wl,-rpath,{SCRATCH}")
cluster = Cluster(3)


def after_a_rebuild(build_id: str) -> str:
    build_library(3.5, build_id)
    child = cluster.start(job, build_id)
    print(file=child.stdin, flush=True)
    if not (first := child.stdout.readline()).startswith("0 of"):
        undecided(first)
    build_library(7.5, build_id)
    cluster.signal(1, signal.SIGKILL)
    time.sleep(0.5)
    cluster.up()
    time.sleep(6)  # It takes its groups back.
    return child.communicate("\n", timeout=60)[0]


if not (control := after_a_rebuild("sha1")).startswith(("0 of", "error")):
    undecided(f"the control gave: {control}")
said = after_a_rebuild("none")
verdict(said.startswith(("0 of", "error")), said)
