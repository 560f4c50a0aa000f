"""Between drawn changes to its array, each run of a counting job ends with the right count or an error.

It must resume unless a change has put a copy in the array's place, or a loss was accepted. SEED=N draws others.
"""

import os
import random

from _nodes import accept_arrays, kill, lose_disk, settle, start, status, until
from rig import TARN, Cluster, must, program, undecided, verdict

# Each day adds 1 to the next element, so a step that is repeated writes another group.
CPP_JOB = program(
    r"""
#include <cstdio>
#include <numeric>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const std::string name = words[1];
  const auto log = tarn::open<long, 1>(name);
  const auto count = [&] { const auto all = log.get(); return std::accumulate(all.begin(), all.end(), 0L); };
  for (int day = 0; day < std::atoi(words[2]); ++day)
    tarn::step(tarn::named(name + "/" + std::to_string(day)), [&] { log(count() % 12) += 1; });
  std::printf("%ld\n", count());
} catch (const tarn::Error& error) { std::printf("error: %s\n", error.what()); }
""",
    "-O0",
)
SERVER = """
import sys, tarn
from tarn import copy, create_tag, remove, rename, undelete
def replace(name, source, more=0): tarn.save(tarn.open_dataarray(source) + more, name, mode="w")
def job(name, days):
    for day in range(days): tarn.step(lambda: replace(name, name, 1), name=f"{name}/{day}")
    values = set(tarn.open(name)[...].tolist())
    return values.pop() if len(values) == 1 else values
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except tarn.Error as error:
        print("error:", error, flush=True)
"""
SEED = int(os.environ.get("SEED", 4))
draw = random.Random(SEED)
numbers = iter(range(1 << 30))


def use(new: Cluster) -> None:
    global cluster, server
    cluster, server = new, new.start("/usr/bin/python3", "-c", SERVER)


def ask(line: str) -> str:
    print(line, file=server.stdin, flush=True)
    return server.stdout.readline().strip() or undecided(server.stderr.read()[-300:])


def call(function: str, *arguments: object) -> None:
    if (said := ask(f"{function}(*{arguments!r})")).startswith("error"):
        undecided(said)


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def spare() -> str:
    return f"spare-{next(numbers)}"


class Job:
    def __init__(self, is_python: bool) -> None:
        self.is_python = is_python
        self.begin()

    def begin(self) -> None:
        self.name, self.days, self.story = f"job-{next(numbers)}", 0, []
        self.backups, self.copies, self.asides, self.must_resume = [], [], [], True
        ask(f"tarn.create({self.name!r}, 12, 'int64', distribution='cyclic', block=[1]).name")
        self.run()

    def run(self) -> None:
        self.days += draw.randint(1, 2)
        if self.is_python:
            said = ask(f"job({self.name!r}, {self.days})")
        else:
            said = must(CPP_JOB, self.name, self.days, env=cluster.env).strip()
        self.story.append(f"run {self.days}")
        if said == str(self.days):
            if ask(f"tarn.settle('{self.name}/{draw.randrange(self.days)}')") == "True":
                return
            said = "settle did not say yes"
        if self.must_resume or not said.startswith("error"):
            verdict(False, f"seed {SEED}, Python {self.is_python}, after {self.story}: {said}")
        self.begin()

    def change(self, how) -> None:
        self.story.append(how.__name__)
        how(self)

    def copy(self) -> None:
        self.copies.append(spare())
        call("copy", self.name, self.copies[-1])

    def tag(self) -> None:
        call("create_tag", self.name, tag := spare())
        self.copies.append(f"{self.name}@{tag}")

    def rename_and_back(self) -> None:
        names = [self.name, *(spare() for _ in range(draw.choice([1, 20]))), self.name]
        for old, new in zip(names, names[1:]):
            call("rename", old, new)

    def replace_by_itself(self) -> None:
        call("replace", self.name, self.name)
        self.must_resume &= self.is_python

    def back_up(self) -> None:
        self.backups.append(spare())
        tarn("backup", self.backups[-1])

    def some_backup(self) -> str:
        if not self.backups:
            self.back_up()
        return draw.choice(self.backups)

    def some_copy(self) -> str:
        if not self.copies:
            self.copy()
        return draw.choice(self.copies)

    def remove_and_restore(self) -> None:
        backup = self.some_backup()
        call("remove", self.name)
        tarn("restore", backup, self.name)

    def rename_and_restore(self) -> None:
        backup = self.some_backup()
        self.asides.append(spare())
        call("rename", self.name, self.asides[-1])
        tarn("restore", backup, self.name)

    def restore_twice(self) -> None:
        self.remove_and_restore()
        self.backups.clear()
        self.remove_and_restore()

    def remove_the_old(self) -> None:
        while self.asides:
            call("remove", self.asides.pop())

    def adopt(self, other: str) -> None:
        call("remove", self.name)
        call("rename", other, self.name)
        self.must_resume = False
        self.rename_and_back()

    def adopt_a_copy(self) -> None:
        call("copy", self.some_copy(), other := spare())
        self.adopt(other)

    def adopt_a_restored(self) -> None:
        tarn("restore", self.some_backup(), self.name, "--as", other := spare())
        self.adopt(other)

    def adopt_a_saved(self) -> None:
        call("replace", other := spare(), self.name)
        self.adopt(other)

    def replace_by_a_copy(self) -> None:
        call("replace", self.name, self.some_copy())
        self.must_resume = False

    def undelete(self) -> None:
        call("remove", self.name)
        call("undelete", self.name)
        self.must_resume = False


HARMLESS = [Job.copy, Job.tag, Job.rename_and_back, Job.replace_by_itself, Job.back_up]
HARMLESS += [Job.remove_and_restore, Job.rename_and_restore, Job.restore_twice, Job.remove_the_old]
OTHERS = [Job.adopt_a_copy, Job.adopt_a_restored, Job.adopt_a_saved, Job.replace_by_a_copy]
OTHERS += [Job.undelete]


def go_through(changes: list) -> None:
    for job in jobs:
        for change in draw.sample(changes, len(changes)):
            for each in [change, *draw.sample(HARMLESS, draw.randint(0, 1))]:
                job.change(each)
            job.run()


def move_to_a_new_cluster() -> None:
    tarn("backup", backup := spare())
    cluster.down()
    use(Cluster(6))
    tarn("restore", backup)


def lose_the_next_runs() -> None:
    settle(cluster)
    kill(cluster, 5)
    for job in jobs * 4:
        job.run()
    lose_disk(cluster, 3, 4)
    start(cluster, 3, 4, 5)
    words = "recover", "--yes", "--accept-loss"
    if not until(lambda: cluster.tarn(*words) and status(cluster)["serving"], 90, 1):
        undecided("the cluster did not resume")
    accept_arrays(cluster)
    use(cluster)
    for job in jobs:
        job.story.append("loss")
        job.must_resume = False


use(Cluster(3))
jobs = [Job(False), Job(True)]
go_through(HARMLESS + OTHERS)
move_to_a_new_cluster()
go_through(HARMLESS)
lose_the_next_runs()
go_through([draw.choice([Job.rename_and_back, Job.replace_by_itself, Job.undelete])])
verdict(True, f"seed {SEED}: every run gave the right count, or an error where it may")
