"""Between drawn changes to its arrays, each run of a counting job ends with the right count.

It may be refused only where the manual says so: on an array that lacks a saved step, in C++ on any copy,
and after a loss. It must then resume from a backup, or start afresh. SEED=N draws other changes.
"""

import ast
import os
import random
import re
from typing import NamedTuple

from _drawn_jobs import CPP_JOB, SERVER
from _nodes import accept_arrays, kill, lose_disk, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

SEED = int(os.environ.get("SEED", 4))
IS_ONE_PROGRAM = __name__ == "one program"
draw = random.Random(SEED)
numbers = iter(range(1 << 30))


def use(new: Cluster) -> None:
    global cluster, servers
    cluster, servers = new, [new.start("/usr/bin/python3", "-c", SERVER) for _ in range(2)]


def ask(function: str, *arguments: object) -> str:
    server = servers[function == "daily" and not IS_ONE_PROGRAM]
    print(f"{function}(*{arguments!r})", file=server.stdin, flush=True)
    return server.stdout.readline().strip() or undecided(server.stderr.read()[-300:])


def call(function: str, *arguments: object) -> str:
    if (said := ask(function, *arguments)).startswith("error"):
        undecided(said)
    return said


def names(prefix: str) -> list[str]:
    return [name for name in ast.literal_eval(call("names", prefix)) if "@" not in name]


def values(name: str) -> list[int]:
    return ast.literal_eval(call("values", name))


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def spare() -> str:
    return f"spare-{next(numbers)}"


class State(NamedTuple):
    saved: int = 0  # The days whose steps count as saved.
    held: int = 0  # Those that the array holds.
    is_copy: bool = False
    has_loss: bool = False


class Job:
    def __init__(self, kind: str) -> None:
        self.kind, self.folder, self.name = kind, f"{kind}/", f"{kind}/total"
        self.story, self.asides = [], []
        self.start_afresh()
        self.run()

    def must_resume(self, state: State) -> bool:
        # A copy of the scratch array lacks the steps that had its name before.
        is_refused = state.held < state.saved if self.kind == "total" else state.is_copy
        return not is_refused and not state.has_loss

    def check(self, holds: bool, said: str) -> None:
        if not holds:
            print(self.story)
            verdict(False, f"seed {SEED}, {self.kind}, after {self.story[-5:]}: {said}")

    def count_to(self, days: int) -> str:
        self.story.append(f"run {days}")
        if self.kind == "cpp":
            return must(CPP_JOB, self.folder, days, env=cluster.env).strip()
        return ask(self.kind, self.folder, days)

    def follow_advice(self, said: str) -> bool:
        """The program may have put a result into its other job's array, so a restore leaves doubt."""
        if asked := re.search(r'taken back.* remove "(steps/daily/(prepare-)?(\d+))"', said):
            is_saved = int(asked[3]) < self.state.saved + bool(asked[2])
            tarn("accept", "--resume-steps", asked[1]) if is_saved else call("remove", asked[1])
        return bool(asked)

    def run(self) -> None:
        self.days = max(self.state.saved, self.state.held) + draw.randint(1, 2)
        said = self.count_to(self.days)
        while IS_ONE_PROGRAM and self.follow_advice(said):
            said = self.count_to(self.days)
        if said == str(self.days):
            self.state = State(self.days, self.days, has_loss=self.state.has_loss)
            settled = ask("settle", f"{self.folder}{draw.randrange(self.days)}")
            return self.check(settled == "True", f"settle said {settled}")
        is_refusal = "saved before" in said or "a loss was accepted" in said
        self.check(is_refusal and not self.must_resume(self.state), said)
        self.backups = [one for one in self.backups if self.must_resume(one[1])]
        self.change(
            Job.remove_and_restore if self.backups and draw.random() < 0.7 else Job.start_afresh
        )
        self.run()

    def change(self, how) -> None:
        self.story.append(how.__name__)
        how(self)

    def forget_the_past(self) -> None:
        self.state, self.backups, self.copies = State(), [], []

    def remove_marks(self) -> None:
        for mark in names("steps/" + self.folder):
            call("remove", mark)

    def start_afresh(self) -> None:
        self.asides += names(self.folder)
        self.remove_the_old()
        self.remove_marks()
        if self.kind != "daily":
            call("create", self.name)
        self.forget_the_past()

    def reset_in_a_named_step(self) -> None:
        self.remove_the_old()
        self.remove_marks()
        call("reset", self.name, spare())
        self.forget_the_past()
        self.run()

    def copy(self) -> None:
        call("copy", self.name, other := spare())
        self.copies.append((other, self.state))

    def tag(self) -> None:
        call("create_tag", self.name, tag := spare())
        self.copies.append((f"{self.name}@{tag}", self.state))

    def rename_and_back(self) -> None:
        for name in draw.choice(names(self.folder)), *names(self.folder + "scratch"):
            path = [name, *(spare() for _ in range(draw.choice([1, 20]))), name]
            for old, new in zip(path, path[1:]):
                call("rename", old, new)

    def back_up(self) -> None:
        tarn("backup", backup := spare())
        self.backups.append(((backup, names(self.folder)), self.state))

    def some(self, earlier: list, make) -> tuple:
        if not earlier:
            make()
        return draw.choice(earlier)

    def restore(self, clear) -> None:
        (backup, arrays), state = self.some(self.backups, self.back_up)
        for name in names(self.folder):
            clear(name)
        if self.state.has_loss:
            self.remove_marks()
        tarn("restore", backup, *draw.choice([arrays, [self.folder]]))
        self.state = state

    def remove_and_restore(self) -> None:
        self.restore(lambda name: call("remove", name))

    def set_aside(self, name: str) -> None:
        self.asides.append(spare())
        call("rename", name, self.asides[-1])

    def rename_and_restore(self) -> None:
        self.restore(self.set_aside)

    def restore_twice(self) -> None:
        self.remove_and_restore()
        self.backups.clear()
        self.remove_and_restore()

    def remove_the_old(self) -> None:
        while self.asides:
            call("remove", self.asides.pop())

    def note_copy_of(self, state: State) -> None:
        self.state = self.state._replace(held=state.held, is_copy=True)

    def adopt(self, other: str, state: State) -> None:
        call("remove", self.name)
        call("rename", other, self.name)
        self.note_copy_of(state)
        self.rename_and_back()

    def adopt_a_copy(self) -> None:
        source, state = self.some(self.copies, self.copy)
        call("copy", source, other := spare())
        self.adopt(other, state)

    def adopt_a_restored(self) -> None:
        (backup, _), state = self.some(self.backups, self.back_up)
        tarn("restore", backup, self.name, "--as", other := spare())
        self.adopt(other, state)

    def adopt_a_saved(self) -> None:
        call("replace_padded", other := spare(), self.name)
        self.adopt(other, self.state)

    def replace_by_itself(self) -> None:
        call("replace", self.name, self.name)
        self.note_copy_of(self.state)

    def replace_by_its_loaded_values(self) -> None:
        call("replace_loaded", self.name, self.name)
        self.note_copy_of(self.state)

    def replace_by_a_copy(self) -> None:
        source, state = self.some(self.copies, self.copy)
        call("replace", self.name, source)
        self.note_copy_of(state)

    def undelete(self) -> None:
        for name in names(self.folder):
            call("remove", name)
            call("undelete", name)
        self.note_copy_of(self.state)


HARMLESS = [Job.rename_and_back, Job.back_up, Job.remove_the_old]
HARMLESS += [Job.remove_and_restore, Job.rename_and_restore, Job.restore_twice]
OF_ONE_ARRAY = [Job.copy, Job.tag, Job.adopt_a_copy, Job.adopt_a_restored, Job.adopt_a_saved]
OF_ONE_ARRAY += [Job.replace_by_itself, Job.replace_by_its_loaded_values, Job.replace_by_a_copy]
OF_ONE_ARRAY += [Job.reset_in_a_named_step]


def go_through(changes: list, most_after_each: int = 0) -> None:
    for job in jobs:
        own = [one for one in changes if job.kind != "daily" or one not in OF_ONE_ARRAY]
        for change in draw.sample(own, len(own)):
            for each in [change, *draw.sample(own, draw.randint(0, most_after_each))]:
                job.change(each)
            job.run()


def move_to_a_new_cluster(nodes: int, *selection: str) -> None:
    tarn("backup", backup := spare())
    cluster.down()
    use(Cluster(nodes))
    tarn("restore", backup, *selection)
    for job in jobs:
        job.story.append("move")
        if selection:
            job.copies, job.asides = [], []
        job.run()


def lose_the_next_runs() -> None:
    cpp = jobs[0]
    cpp.change(Job.start_afresh)  # Its array then lies on all the nodes.
    cpp.change(Job.back_up)
    settle(cluster)
    kill(cluster, 5)
    for job in [*jobs, cpp, cpp] * 4:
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
        job.state = job.state._replace(has_loss=True)
    said = must(CPP_JOB, cpp.folder, cpp.days + 1, cpp.days, env=cluster.env)
    cpp.check("--resume-steps" in said, f"a new step on an accepted array gave {said}")
    tarn("accept", "--resume-steps", cpp.name)
    for day in [day for day, count in enumerate(values(cpp.name)) if count == 0]:
        before = sum(values(cpp.name))
        said = must(CPP_JOB, cpp.folder, day + 1, day, env=cluster.env).strip()
        cpp.check(said == str(before + 1) or "saved before" in said, f"lost day {day} gave {said}")


use(Cluster(3))
jobs = [Job("cpp"), Job("total"), Job("daily")]
go_through([*HARMLESS, *OF_ONE_ARRAY, Job.undelete])
go_through([*HARMLESS, *OF_ONE_ARRAY, Job.undelete], 2)
move_to_a_new_cluster(3, *(job.folder for job in jobs))
move_to_a_new_cluster(6)
go_through(HARMLESS)
lose_the_next_runs()
go_through([draw.choice([Job.rename_and_back, Job.undelete])])
go_through([Job.replace_by_itself])
verdict(True, f"seed {SEED}: every run gave the right count, or was refused where it may be")
