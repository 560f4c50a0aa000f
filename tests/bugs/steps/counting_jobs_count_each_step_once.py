"""Whatever is drawn to happen between and during its runs, each step of a counting job counts once, or the job throws.

Two users have a job of one name. The only oracle is the values, with which `settle` must agree. A user follows an error's advice,
and checks its conditions against the values. A job may throw only if something has been done to its own arrays.
SEEDS=FIRST-LAST draws others. With OLD_BIN set to an earlier release's programs, the jobs begin on that, and are upgraded.
"""

import ast
import os
import random
import re
import shlex
from pathlib import Path

from _counting_jobs import BY_HAND, CPP, PYTHON
from rig import BIN, SCRATCH, Cluster, must, program, undecided, verdict

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1-12").split("-"))
OLD_BIN = Path(os.environ["OLD_BIN"]) if "OLD_BIN" in os.environ else None
USERS = "ann", "bob"
HISTORY = 7  # The last element of `late`, which no step makes.
numbers = iter(range(1 << 30))


class Lab(Cluster):
    """A cluster with both users."""

    def __init__(self, bin: Path, cpp: Path) -> None:
        self.bin, self.cpp, self.servers = bin, cpp, {}
        super().__init__()
        for user in USERS:
            self.must("user", "key", user, "--to", self.dir / user)

    def up(self, *flags: object) -> None:
        self.env["PYTHONPATH"] = f"{self.bin}/../lib/python:{self.bin}/../python"
        must(self.bin / "tarn", "up", "--dir", self.dir, *flags)

    def upgrade(self, cpp: Path) -> None:
        while self.servers:
            self.servers.popitem()[1].kill()
        self.must("down", "--dir", self.dir)
        self.bin, self.cpp = BIN, cpp
        self.up()

    def env_of(self, user: str) -> dict[str, str]:
        return self.env | ({"TARN_CLUSTER": f"{self.dir}/{user}/cluster.toml"} if user else {})

    def must(self, *words: object, user: str = "") -> str:
        return must(self.bin / "tarn", *words, env=self.env_of(user))

    def tell(self, source: str, user: str, line: str):
        if (source, user) not in self.servers:
            words = "/usr/bin/python3", "-c", source
            self.servers[source, user] = self.start(*words, env=self.env_of(user))
        print(line, file=self.servers[source, user].stdin, flush=True)
        return self.servers[source, user]

    def ask(self, user: str, function: str, *arguments: object):
        server = self.tell(BY_HAND, user, f"{function}(*{arguments!r})")
        return ast.literal_eval(server.stdout.readline() or undecided(server.stderr.read()[-300:]))

    def empty(self, seed: object) -> None:
        for name in self.ask("", "names", f"{seed}/" if seed else ""):
            self.ask("", "remove", name)
        for user in USERS:
            self.tarn("job", "forget", "--prefix", f"job{seed}", "--user", user)


class Job:
    def __init__(self, lab: Lab, seed: int, user: str, draw: random.Random, is_alone: bool) -> None:
        self.lab, self.seed, self.user, self.draw, self.is_alone = lab, seed, user, draw, is_alone
        self.name, self.folder = f"job{seed}-", f"{seed}/{user}/"
        self.steps = self.name if is_alone else self.name + "/"
        self.total, self.is_cpp = self.folder + "total", draw.random() < 0.5
        habits = ["scratch"] * (not is_alone) if self.is_cpp else ["renames", "prepares"]
        self.habits = [one for one in habits if draw.random() < 0.6] + ["counts"]
        self.habits += ["removes", "tidies"][: seed % 3] * self.is_cpp
        self.story, self.backups, self.copies = [], [], []
        self.first, self.days, self.has_written_late, self.may_throw = 0, 0, False, False
        self.make_inputs()

    def check(self, holds: bool, said: object) -> None:
        if not holds:
            print(self.story)
            kind = f"{'C++' if self.is_cpp else 'Python'} {self.steps} {self.habits}"
            verdict(False, f"seed {self.seed}, {kind}, after {self.story[-4:]}: {said}")

    def do(self, function: str, *arguments: object):
        said = self.lab.ask(self.user, function, *arguments)
        self.check(not isinstance(said, str), said)
        return said

    def tarn(self, *words: object) -> str:
        return self.lab.must(*words, user=self.user)

    def tell_tarn(self, action: str) -> None:
        words = "job", action, *["--prefix"] * self.is_alone, self.name
        if self.draw.random() < 0.5:
            self.lab.tarn(*words, "--user", self.user)
        else:
            self.lab.tarn(*words, env=self.lab.env_of(self.user))

    def values(self) -> dict[str, list[int]]:
        return self.do("values", self.folder)

    def make_inputs(self) -> None:
        self.do("make", self.total, 0, 0)
        self.do("make", self.folder + "late", 31, HISTORY)
        self.do("make", self.folder + "rain", 0, self.draw.choice([-1, 1, 1, 1]))

    def holds(self, days: int) -> bool:
        values, counts = self.values(), [1] * days + [0] * (31 - days)
        results = {f"day-{day}" for day in range(self.first, days) if "renames" in self.habits}
        left_out = {f"day-{day}" for day in range(self.first)}  # Their results may be here or not.
        return (
            values.get("total") == [*counts, 0]
            and values.get("late") == [0, 0, *counts[2:], HISTORY]
            and values.get("rain", [0])[0] >= 0
            and results == {name for name in values if name.startswith("day-")} - left_out
        )

    def start(self, days: int, *habits: str):
        if self.lab.bin != BIN and not has_ledgers:
            self.habits = [one for one in self.habits if one not in ("scratch", "prepares")]
        words = self.folder, self.steps, self.first, days, ",".join([*self.habits, *habits])
        if self.is_cpp:
            return self.lab.start(self.lab.cpp, *words, env=self.lab.env_of(self.user))
        return self.lab.tell(PYTHON, self.user, " ".join(map(str, words)))

    def answer(self, running) -> str:
        said = running.stdout.readline().strip()
        if self.is_cpp and said != "busy":
            running.communicate()
        return said

    def check_settle(self) -> None:
        day, total = self.draw.randrange(self.days + 1), self.values().get("total")
        said = self.lab.ask(self.user, "settle", f"{self.steps}{day}")
        # A step with no slash and no ledger knows of no array.
        if total and (said is True or said is False and not self.is_alone):
            self.check(total[day] == said, f"settle said {said} of day {day}, beside {total}")
        self.check(isinstance(said, bool) or self.may_throw, said)

    def run(self) -> None:
        for _ in range(8):
            held = sum(map(bool, self.values().get("total", [])))
            days = max(held, self.days) + (self.draw.random() < 0.8 or not self.days)
            self.story.append(f"run {days}")
            if (said := self.answer(self.start(days))) == "done":
                self.check(self.holds(days), f"{days} days gave {self.values()}")
                self.days, self.may_throw = days, False
                self.has_written_late |= days > 2
                return
            self.check(self.may_throw, said)
            self.check(max(self.values()["total"]) <= 1, f"it left {self.values()}, and {said}")
            self.follow(said)
        self.check(False, f"no advice helped: {said}")

    def follow(self, error: str) -> None:
        commands = [shlex.split(one)[1:] for one in re.findall("`(tarn .*?)`", error)]
        if "--resume-steps" in error:
            self.story.append("resume")
            self.first = sum(self.values()["total"])
            self.tarn(*commands[0])
        elif "this one step run again" in error:
            self.story.append("forget the step")
            self.tarn(*commands[0])
        else:
            self.check("tarn job accept" in error, error)
            rows = self.tarn("job", "list", self.name).splitlines()[1:]
            days = sum(int(row.split()[0]) for row in rows) - 1
            if days >= 0 and self.holds(days) and self.draw.random() < 0.8:
                self.story.append("accept")
                self.tell_tarn("accept") if self.is_alone else self.tarn(*commands[0])
            else:
                has_backup = self.backups and self.story[-2:-1] != ["restore_job"]
                self.change(Job.restore_job if has_backup else Job.start_afresh)

    def change(self, how) -> None:
        self.story.append(how.__name__)
        how(self)

    def spare(self) -> str:
        return f"{self.seed}/spare-{next(numbers)}"

    def clear(self, *names: str) -> None:
        self.may_throw = True
        for name in names:
            if not self.do("names", name):
                continue
            if self.draw.random() < 0.5:
                self.do("remove", name)
            else:
                self.do("rename", name, self.spare())

    def clear_all(self) -> None:
        self.clear(*reversed(self.do("names", self.folder)))

    def start_afresh(self) -> None:
        self.clear_all()
        self.tell_tarn("forget")
        self.make_inputs()
        self.days, self.has_written_late, self.may_throw = 0, False, False

    def back_up(self) -> None:
        self.lab.must("backup", folder := SCRATCH / f"backup-{next(numbers)}")
        self.backups.append(folder)

    def job_options(self) -> list[str]:
        return ["--job-prefix" if self.is_alone else "--job", self.name]

    def restore_job(self) -> None:
        values, backup = self.values(), self.draw.choice(self.backups)
        self.clear(
            *(self.folder + name for name in reversed(values) if name not in ("rain", "late"))
        )
        names = self.draw.choice([[], [self.total], [self.folder]])
        if any(values.get("late", [])[:31]) or "late" not in values:
            self.clear(self.folder + "late")
            names += [self.folder + "late"] * (not self.has_written_late)
        words = ["restore", backup, *names, *self.job_options()]
        while (done := self.lab.tarn(*words)).returncode:
            if taken := re.search('"(.*)" exists already.* remove or rename', done.stderr):
                self.clear(taken[1])
            else:
                self.check(f"--user '{self.user}'" in done.stderr, done.stderr)
                words += "--user", self.user
        self.days = 0

    def restore_by_name(self) -> None:
        name = self.draw.choice([self.total, self.folder])
        self.clear_all() if name == self.folder else self.clear(name)
        self.lab.must("restore", self.draw.choice(self.backups), name)

    def restore_as(self) -> None:
        self.clear(self.total)
        name = self.draw.choice([self.total, self.spare()])
        self.lab.must("restore", self.draw.choice(self.backups), self.total, "--as", name)
        if name != self.total:
            self.do("rename", name, self.total)

    def remove_one(self) -> None:
        names = [name for name in self.values() if name.startswith("day-")]
        self.clear(self.total) if not names else self.do("remove", self.folder + names[0])
        self.may_throw = True

    def undelete(self) -> None:
        if "total" in self.values():
            self.may_throw = True
            self.do("remove", self.total)
            self.do("undelete", self.total)

    def put_a_copy_back(self) -> None:
        self.clear(self.total)
        self.do("copy", self.draw.choice(self.copies), self.total)

    def export(self) -> Path:
        file = SCRATCH / f"export-{next(numbers)}{self.draw.choice(['.nc', '.zarr'])}"
        self.tarn("export", self.draw.choice(self.copies), file)
        return file

    def import_total(self, file: Path) -> None:
        self.tarn("import", file, "--var", "total", "--as", self.total)

    def import_an_export(self) -> None:
        self.clear(self.total)
        self.import_total(self.export())

    def deliver_other_rain(self) -> None:
        if OLD_BIN and not self.is_cpp and (not has_ledgers or self.habits != ["counts"]):
            return  # The old release left no sure trace of which steps wrote nothing.
        self.clear(self.folder + "rain")
        self.do("make", self.folder + "rain", 0, self.draw.choice([-1, 1]))

    def go_back_during_a_step(self) -> None:
        self.run()
        self.check(self.answer(running := self.start(self.days + 1, "waits")) == "busy", "no step")
        self.change(self.draw.choice([Job.restore_job, Job.restore_by_name, Job.start_afresh]))
        print(file=running.stdin, flush=True)
        self.story.append(f"which gave {self.answer(running)[:40]}")
        self.run()

    def lend_a_finished_name(self) -> None:
        self.run()
        (other,) = set(USERS) - {self.user}
        if "prepares" in self.habits:
            self.lab.ask(other, "make", self.folder + "setup", 0, 0)
            self.run()
            self.lab.ask(other, "remove", self.folder + "setup")

    def keep(self) -> None:
        self.back_up()
        self.copies.append(f"{self.spare()}/total")
        self.do("copy", self.total, self.copies[-1])

    def move(self, other: Lab) -> None:
        """By one of the four ways, to a cluster that has no arrays."""
        self.keep()
        self.copies, self.backups = self.copies[-1:], self.backups[-1:]
        way = self.draw.choice(["export", "export", "whole", "prefix", "job"])
        self.story.append(f"move by {way}")
        late, file = self.values()["late"], self.export() if way == "export" else None
        self.lab, self.may_throw = other, way != "whole"
        if file:
            self.import_total(file)
            self.do("make", self.folder + "late", slice(None), late)
            return self.run()
        job = [*self.job_options(), "--user", self.user] * (way == "job")
        other.must("restore", self.backups[0], *[self.folder] * (way != "whole"), *job)
        self.run()


CHANGES = [Job.restore_job, Job.restore_job, Job.restore_by_name, Job.restore_as, Job.remove_one]
CHANGES += [Job.undelete, Job.put_a_copy_back, Job.import_an_export, Job.deliver_other_rain]
CHANGES += [Job.go_back_during_a_step, Job.lend_a_finished_name]


def begin(seed: int) -> list[Job]:
    draw = random.Random(seed)
    is_alone = draw.random() < 0.3
    jobs = [Job(lab, seed, user, draw, is_alone) for user in USERS]
    for job in jobs:
        if draw.random() < 0.4:
            job.back_up()
        job.run()
        job.keep()
        job.days += draw.randrange(3)
        job.run()
    return jobs


def go_on(jobs: list[Job]) -> None:
    draw = jobs[0].draw
    for _ in range(4):
        job = draw.choice(jobs)
        for how in draw.sample(CHANGES, draw.choice([1, 1, 2])):
            job.change(how)
            job.check_settle()
        job.run()
        if draw.random() < 0.3:
            job.keep()
    for job in jobs:
        job.run()
    draw.choice(jobs).move(second)
    lab.empty(jobs[0].seed)
    second.empty("")
    print(f"seed {jobs[0].seed} passed", flush=True)


cpp = program(CPP, "-O0")
seeds = range(FIRST_SEED, LAST_SEED + 1)
second = Lab(BIN, cpp)
if OLD_BIN:
    has_ledgers = "job" in must(OLD_BIN / "tarn", "--help").split()
    flags = ["-O0"] + ["-DBEFORE_LEDGERS"] * (not has_ledgers)
    must(OLD_BIN / "tarn", "c++", "program.cpp", "-o", "old", *flags, limit=600)
    lab = Lab(OLD_BIN, SCRATCH / "old")
    begun = [begin(seed) for seed in seeds]
    lab.upgrade(cpp)
else:
    lab = Lab(BIN, cpp)
    begun = map(begin, seeds)
for jobs in begun:
    go_on(jobs)
verdict(True, f"in {len(seeds)} seeds each step counted once, or its job threw")
