"""What clusters and folders of backups should hold, and a check that they do."""

import ast
import contextlib
import itertools
from dataclasses import dataclass
from pathlib import Path

from _gate import GatedCluster
from rig import undecided, verdict

ARRAYS, ROWS = "abc", 6
# Each row is a block, which doesn't compress, and starts with the seed that gives the rest.
CLIENT = f"""
import sys, numpy as np, tarn
def row(seed): return np.append(seed, np.random.default_rng(seed).integers(1, 1 << 62, 4095))
def create(name, seeds): tarn.create(name, ({ROWS}, 4096), "int64", block=(1, 4096))[...] = np.array([row(s) for s in seeds])
def write(name, k, seed): tarn.open(name)[k] = row(seed)
def take(prefix):
    found = {{}}
    for name in tarn.names(prefix):
        found[name[len(prefix):]] = [int(r[0]) if (r == row(abs(r[0]))).all() else "wrong" for r in tarn.open(name)[...]]
        tarn.remove(name)
    return found
for line in sys.stdin: print(repr(eval(line)), flush=True)
"""
Contents = dict[str, list[int]]  # The seeds of each array's rows.
fresh = itertools.count(1)


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        verdict(False, otherwise)


class Site(GatedCluster):
    """A cluster, and all that its arrays under live/ have ever held."""

    def __init__(self) -> None:
        super().__init__()
        self.env["TARN_WAIT"] = "200"
        self.client = self.start("/usr/bin/python3", "-c", CLIENT)
        self.history = [{name: [next(fresh) for _ in range(ROWS)] for name in ARRAYS}]
        for name, seeds in self.history[0].items():
            self.ask(f"create('live/{name}', {seeds})")

    def ask(self, call: str) -> Contents:
        print(call, file=self.client.stdin, flush=True)
        if not (answer := self.client.stdout.readline()):
            undecided(f"{call} failed: {self.client.stderr.read()[-300:]}")
        return ast.literal_eval(answer)

    def change(self, name: str, row: int) -> None:
        seeds = self.history[-1][name].copy()
        seeds[row] = next(fresh)
        self.history.append(self.history[-1] | {name: seeds})
        self.ask(f"write('live/{name}', {row}, {seeds[row]})")

    def restored(self, folder: Path, *flags: object, name: str = "") -> Contents | str:
        """Or else the error."""
        prefix = f"back-{next(fresh)}/"
        done = self.tarn("restore", folder, f"live/{name}", "--as", prefix + name, *flags)
        found = self.ask(f"take('{prefix}')")
        expect(bool(found) == (done.returncode == 0), f"{done} restored {found}")
        return found or done.stderr


@dataclass
class Backup:
    site: Site
    age: int  # In its site's history.
    excused: int = 0  # How many arrays a flipped byte may have cost it.
    is_whole: bool = True
    may_go: bool = False
    checked_with: object = None  # The files that were there then.


class Folder:
    def __init__(self, path: Path, sites: list[Site]) -> None:
        self.path, self.sites = path, sites
        self.kept: dict[int, Backup] = {}
        self.gone: dict[int, Backup] = {}
        self.foreign: dict[Path, bytes] = {}

    def is_sound(self) -> bool:
        return not any(one.excused for one in self.kept.values())

    def numbers(self, part: str = "manifests") -> list[int]:
        return sorted(int(path.name) for path in self.path.glob(f"{part}/{'[0-9]' * 6}"))

    def files(self, *numbers: int) -> dict[Path, tuple[int, int]]:
        """The sizes and times of those that these backups wrote. A node may be deleting them."""
        while True:
            with contextlib.suppress(FileNotFoundError):
                return {
                    path: (path.stat().st_size, path.stat().st_mtime_ns)
                    for number in numbers
                    for pattern in (f"manifests/{number:06}", f"data/{number:06}/[0-9]*/*")
                    for path in self.path.glob(pattern)
                    if path not in self.foreign
                }

    def surplus(self, count: int, site: Site | None) -> list[int]:
        return sorted(n for n, one in self.kept.items() if site in (None, one.site))[:-count]

    def learn_new(self) -> None:
        """A command that failed or was killed may have left one too, which must then be whole."""
        for number in sorted(set(self.numbers()) - set(self.kept)):
            expect(number not in self.gone, f"the number {number} was used again")
            found = self.sites[number % 2].restored(self.path, "--backup", number)
            site = next((site for site in self.sites if found in site.history), None)
            expect(site, f"the new backup {number} gives {found}")
            new = self.kept[number] = Backup(site, site.history.index(found))
            new.checked_with = self.files(*range(number + 1))
            for later, one in (self.kept | self.gone).items():
                is_older = one.site is site and one.age < new.age
                expect(later <= number or not is_older, f"backup {number} is newer than {later}")

    def check(self) -> None:
        self.learn_new()
        for number, one in list(self.kept.items()):
            files = self.files(*range(number + 1))
            failure = self.failure_of(number) if files != one.checked_with else ""
            one.checked_with = files
            if number in self.numbers():
                expect(not failure, f"backup {number} can't be restored: {failure}")
            else:
                expect(one.may_go, f"backup {number} was deleted")
                self.gone[number] = self.kept.pop(number)
        for path, contents in self.foreign.items():
            expect(path.is_file() and path.read_bytes() == contents, f"{path} was touched")

    def failure_of(self, number: int) -> str:
        """Empty unless more fails than the flipped bytes explain."""
        one = self.kept[number]
        saved = one.site.history[one.age]

        def error_of(name: str) -> str:
            found = self.sites[next(fresh) % 2].restored(self.path, "--backup", number, name=name)
            if isinstance(found, str):
                return found
            right = {name: saved[name]} if name else saved
            expect(found == right, f"backup {number} gives {found}, and not {right}")
            return ""

        error = error_of("")
        one.is_whole = not error
        if error and one.excused and sum(bool(error_of(name)) for name in ARRAYS) <= one.excused:
            return ""
        return error
