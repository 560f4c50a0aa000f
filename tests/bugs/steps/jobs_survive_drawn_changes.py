"""Between drawn changes to its arrays, each run of a counting job ends with the right count.

It may be refused only if an array is gone or no longer its own, or after a restore that doesn't name it, or a loss. It must then
go on once it is accepted, restored or forgotten. SEED=N draws other changes, for fewer jobs, and SEED=N,M,... tries each.
"""

import ast
import os
import random
import shutil
from typing import NamedTuple

from _drawn_jobs import CPP_JOB, SERVER
from _nodes import accept_arrays, kill, lose_disk, settle, start, status, until
from rig import TARN, Cluster, must, undecided, verdict

SEEDS = os.environ.get("SEED", "4")
IS_ONE_PROGRAM = __name__ == "one program"
draw = random.Random()
servers = {}
numbers = iter(range(1 << 30))


def use(new: Cluster) -> None:
    global cluster
    cluster = new
    while servers:
        servers.popitem()[1].kill()


def ask(function: str, *arguments: object) -> str:
    if (which := function == "daily" and not IS_ONE_PROGRAM) not in servers:
        servers[which] = cluster.start("/usr/bin/python3", "-c", SERVER)
    server = servers[which]
    print(f"{function}(*{arguments!r})", file=server.stdin, flush=True)
    return server.stdout.readline().strip() or undecided(server.stderr.read()[-300:])


def call(function: str, *arguments: object) -> str:
    if (said := ask(function, *arguments)).startswith("error"):
        undecided(said)
    return said


def names(prefix: str) -> list[str]:
    return [name for name in ast.literal_eval(call("names", prefix)) if "@" not in name]


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


def spare() -> str:
    return f"spare-{next(numbers)}"


class State(NamedTuple):
    saved: int = 0  # The days whose steps count as saved.
    held: int = 0  # Those that its arrays hold, or -1 if they differ.
    must_resume: bool = True


class Job:
    def __init__(self, kind: str) -> None:
        self.kind, self.folder, self.name = kind, f"{kind}/", f"{kind}/total"
        self.story, self.asides, self.state = [], [], State()
        self.backups, self.copies = [], []  # They are changed in place, as `some` holds them.
        self.has_one_array = kind not in ("daily", "moving")
        self.start_afresh()
        self.run()

    def tell(self, action: str) -> None:
        if self.kind == "lone":
            tarn("job", action, "--prefix", "lone-")
        elif draw.random() < 0.5 or action == "accept":  # A program can't accept a restore.
            tarn("job", action, self.kind)
        else:
            self.check(call(f"{action}_job", self.kind) == "True", f"{action} found no job")

    def check(self, holds: bool, said: str) -> None:
        if not holds:
            print(self.story)
            verdict(False, f"seed {seed}, {self.kind}, after {self.story[-5:]}: {said}")

    def count_to(self, days: int) -> str:
        self.story.append(f"run {days}")
        if self.kind == "cpp":
            return must(CPP_JOB, self.folder, days, env=cluster.env).strip()
        return ask(self.kind, self.folder, days)

    def run(self) -> None:
        self.days = max(self.state.saved, self.state.held) + draw.randint(1, 2)
        said = self.count_to(self.days)
        if said == str(self.days):
            self.state = State(self.days, self.days)
            steps = "lone-" if self.kind == "lone" else self.folder
            settled = ask("settle", f"{steps}{draw.randrange(self.days)}")
            return self.check(settled == "True", f"settle said {settled}")
        self.check("tarn job forget" in said and not self.state.must_resume, said)
        self.backups[:] = [one for one in self.backups if one[1].must_resume]
        if self.state.held == self.state.saved and draw.random() < 0.8:
            self.change(Job.accept)
        else:
            has_backup = self.backups and draw.random() < 0.7
            self.change(Job.remove_and_restore if has_backup else Job.start_afresh)
        self.run()

    def accept(self) -> None:
        self.tell("accept")
        self.state = self.state._replace(must_resume=True)

    def change(self, how) -> None:
        self.story.append(how.__name__)
        how(self)

    def remove_all(self) -> None:
        self.asides += names(self.folder)
        self.remove_the_old()
        if self.has_one_array:
            call("create", self.name)
        self.note_copy_of(State())

    def remove_one(self) -> None:
        """The job's other arrays stay."""
        if not self.has_one_array and (own := names(self.folder)):
            call("remove", draw.choice([one for one in own if one != "moving/log"] or own))
            self.note_copy_of(State(held=-1))

    def forget(self) -> None:
        if self.state.saved:
            self.tell("forget")

    def start_afresh(self) -> None:
        self.remove_all()
        self.forget()
        self.state, self.backups[:], self.copies[:] = State(), [], []

    def reset_in_a_named_step(self) -> None:
        call("reset", self.name, spare())
        self.note_copy_of(State())

    def copy(self) -> None:
        call("copy", self.name, other := spare())
        self.copies.append((other, self.state))

    def tag(self) -> None:
        call("create_tag", self.name, tag := spare())
        self.copies.append((f"{self.name}@{tag}", self.state))

    def rename_and_back(self) -> None:
        for name in names(self.folder)[:1] + names(self.folder + "scratch"):
            path = [name, *(spare() for _ in range(draw.choice([1, 20]))), name]
            for old, new in zip(path, path[1:]):
                call("rename", old, new)

    def back_up(self) -> None:
        if not names(self.folder):
            self.run()
        tarn("backup", backup := spare())
        self.backups.append(((backup, names(self.folder)), self.state))

    def some(self, earlier: list, make) -> tuple:
        if not earlier:
            make()
        return draw.choice(earlier)

    def restore(self, clear, names_job: bool = True, clears_all: bool = True) -> None:
        (backup, arrays), state = self.some(self.backups, self.back_up)
        left = [] if clears_all else [name for name in names(self.folder) if name not in arrays]
        for name in names(self.folder):
            if name not in left:
                clear(name)
        job = ("--job-prefix", "lone-") if self.kind == "lone" else ("--job", self.kind)
        choices = [arrays, [self.folder], *[[]] * (names_job and state.must_resume)]
        tarn("restore", backup, *draw.choice(choices), *job * names_job)
        if names_job:
            self.state = state._replace(held=-1, must_resume=False) if left else state
        else:
            self.note_copy_of(state)

    def remove_and_restore(self, **options: bool) -> None:
        self.restore(lambda name: call("remove", name), **options)

    def restore_without_the_job(self) -> None:
        self.remove_and_restore(names_job=False)

    def restore_beside_later_arrays(self) -> None:
        for change in Job.start_afresh, Job.run, Job.back_up, Job.run, Job.run, Job.run:
            self.change(change)
        self.remove_and_restore(clears_all=False)

    def restore_one(self) -> None:
        (backup, arrays), state = self.some(self.backups, self.back_up)
        call("remove", name := draw.choice(arrays))
        tarn("restore", backup, name)
        self.note_copy_of(state if self.has_one_array else State(held=-1))

    def take_the_renamed_result_back(self) -> None:
        if self.kind == "moving":
            for change in Job.run, Job.copy, Job.run:
                self.change(change)
            self.adopt(self.copies[-1][0], State(held=-1))

    def restore_an_earlier_runs_later_array(self) -> None:
        if self.kind == "moving":
            for change in Job.run, Job.run, Job.run, Job.run, Job.back_up:
                self.change(change)
            (backup, _), _ = self.backups[-1]
            for change in Job.start_afresh, Job.run:
                self.change(change)
            tarn("restore", backup, self.folder + "late")
            self.note_copy_of(State(held=-1))

    def forget_and_restore_one(self) -> None:
        if not self.state.must_resume:
            return
        self.backups = []
        self.back_up()
        self.forget()
        for name in names(self.folder):
            call("remove", name)
        (backup, arrays), state = self.backups[0]
        tarn("restore", backup, draw.choice(arrays))
        self.state = State(state.saved, state.held if len(arrays) == 1 else -1, False)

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
        self.state = self.state._replace(held=state.held, must_resume=False)

    def adopt(self, other: str, state: State) -> None:
        call("remove", self.name)
        call("rename", other, self.name)
        self.note_copy_of(state)
        self.rename_and_back()

    def adopt_a_copy(self) -> None:
        source, state = self.some(self.copies, self.copy)
        call("copy", source, other := spare())
        self.adopt(other, state)

    def set_aside_for_an_older_copy(self) -> None:
        self.run()
        self.copy()
        self.run()
        self.set_aside(self.name)
        source, state = self.copies[-1]
        call("copy", source, self.name)
        self.note_copy_of(state)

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
HARMFUL = [Job.undelete, Job.remove_all, Job.restore_without_the_job, Job.restore_one]
HARMFUL += [
    Job.remove_one,
    Job.restore_beside_later_arrays,
    Job.take_the_renamed_result_back,
    Job.restore_an_earlier_runs_later_array,
    Job.forget_and_restore_one,
]
OF_ONE_ARRAY = [Job.copy, Job.tag, Job.adopt_a_copy, Job.adopt_a_restored, Job.adopt_a_saved]
OF_ONE_ARRAY += [Job.replace_by_itself, Job.replace_by_its_loaded_values, Job.replace_by_a_copy]
OF_ONE_ARRAY += [Job.reset_in_a_named_step, Job.set_aside_for_an_older_copy]


def go_through(changes: list, most_after_each: int = 0) -> None:
    for job in jobs:
        own = [one for one in changes if job.has_one_array or one not in OF_ONE_ARRAY]
        for change in draw.sample(own, len(own) // (1 + most_after_each)):
            for each in [change, *draw.sample(own, draw.randint(0, most_after_each))]:
                job.change(each)
            job.run()


def move_to_a_new_cluster(nodes: int, *selection: str) -> None:
    tarn("backup", backup := spare())
    cluster.down()
    shutil.rmtree(cluster.dir)
    use(Cluster(nodes))
    tarn("restore", backup, *selection)
    for job in jobs:
        job.story.append("move")
        if selection:
            job.copies, job.asides = [], []
        if selection and job.folder not in selection:
            job.state = State(job.state.saved, -1, False)
        job.run()


def lose_the_next_runs() -> None:
    cpp = jobs[0]
    cpp.change(Job.start_afresh)  # Its array then lies on all the nodes.
    cpp.run()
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
    said = must(CPP_JOB, "cpp/", cpp.days + 1, cpp.days, env=cluster.env)
    cpp.check("tarn job forget" in said, f"a new step on an accepted array gave {said}")
    said = ask("reset", cpp.name, "another/job")
    cpp.check("--resume-steps" in said, f"a new job on an accepted array gave {said}")
    tarn("accept", "--all", "--resume-steps")
    for job in jobs:
        job.story.append("loss")
        job.state = State(job.state.saved, -1, False)


for seed in map(int, SEEDS.split(",")):
    draw.seed(seed)
    use(Cluster(3))
    kinds = ["total", "lone", "daily", "moving"]
    if "SEED" in os.environ:
        kinds = ["total", "daily"] if IS_ONE_PROGRAM else [kinds[seed % len(kinds)]]
    jobs = [Job(kind) for kind in ("cpp", *kinds)]
    go_through([*HARMLESS, *OF_ONE_ARRAY, *HARMFUL])
    go_through([*HARMLESS, *OF_ONE_ARRAY, *HARMFUL], 2)
    move_to_a_new_cluster(3, *(job.folder + "0" * (job.kind == "daily") for job in jobs))
    move_to_a_new_cluster(6)
    go_through(draw.sample(HARMLESS, 2))
    lose_the_next_runs()
    go_through([draw.choice([Job.rename_and_back, Job.undelete])])
    go_through([Job.replace_by_itself])
    cluster.down()
    shutil.rmtree(cluster.dir)
    print(f"seed {seed} passed", flush=True)
verdict(True, f"seed {SEEDS}: every run gave the right count, or was refused where it may be")
