"""Runs a program as each compiler builds it."""

import os
from collections.abc import Iterable
from typing import NoReturn

from _bodies import account, program
from rig import Cluster, verdict

BUILDS = (("g++", "-O3"), ("g++", "-O0"), ("clang++", "-O3"))


def prints_done(source: str, builds: Iterable[tuple[str, str]] = BUILDS) -> NoReturn:
    cluster = Cluster(3)
    wrong = []
    for compiler, level in builds:
        os.environ["TARN_CXX"] = compiler
        done = cluster.run(program(source, level))
        if done.stdout != "done":
            wrong.append(f"with {compiler} {level}, {account(done)}")
    verdict(not wrong, "; ".join(wrong) or "every build is right")
