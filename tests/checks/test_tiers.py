"""Which tests each of ./run's commands selects, and what the gate's cost."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD

REPOSITORY = Path(__file__).parents[2]
# In core-minutes: 9 and 2.5 minutes of 32 cores. docs/internals/checking.md shares out the rest.
BUDGETS = {"plain": 288, "thread": 80}
UNLISTED_SECONDS = 0.5  # Their mean.

Tests = dict[str, dict[str, Any]]  # Each one's properties and command.


class Checkout:
    """Has the real ./run, which builds nothing here. Its ctest spares the logs of the real one."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        shutil.copy(REPOSITORY / "run", folder)
        (folder / "packages.txt").touch()
        (folder / "bin").mkdir()
        (folder / "bin/cmake").symlink_to("/bin/true")

    def write(self, build: str, commands: str) -> None:
        (self.folder / build).mkdir(exist_ok=True)
        (self.folder / build / "CTestTestfile.cmake").write_text(commands)

    def schedule(self, build: str, kind: str, names: list[str], table: str) -> None:
        """Gives a build folder tests of these names, under the real rules."""
        (self.folder / f"{kind}.txt").write_text(table)
        rules = (REPOSITORY / "tests/schedule/schedule.cmake.in").read_text()
        rules = rules.replace("@CMAKE_CURRENT_SOURCE_DIR@", str(self.folder))
        tests = "".join(f"add_test([=[{name}]=] /bin/true)\n" for name in names)
        self.write(build, tests + rules.replace("@kind@", kind))

    def selects(self, *words: str) -> Tests:
        listing = subprocess.check_output(
            [self.folder / "run", *words, "--show-only=json-v1"],
            env=os.environ | {"PATH": f"{self.folder}/bin:{os.environ['PATH']}"},
        )
        return {
            test["name"]: {each["name"]: each["value"] for each in test["properties"]} | test
            for test in json.loads(listing)["tests"]
        }


@pytest.fixture
def checkout(tmp_path: Path) -> Checkout:
    made = Checkout(tmp_path)
    made.write("build", f"subdirs([=[{BUILD.resolve()}]=])")
    return made


def test_every_test_is_in_one_tier(checkout: Checkout) -> None:
    listing = ["ctest", "--test-dir", str(checkout.folder / "build"), "--show-only=json-v1"]
    every = sorted(test["name"] for test in json.loads(subprocess.check_output(listing))["tests"])
    gate, long = checkout.selects("test"), checkout.selects("test", "long")
    assert gate and long
    assert sorted([*gate, *long]) == every
    assert sorted(checkout.selects("test", "all")) == every
    assert [name for name, test in (gate | long).items() if test.get("DISABLED")] == []


def test_every_script_of_tests_is_run(checkout: Checkout) -> None:
    if not (BUILD / "lib/python").exists():
        pytest.skip("this build has no Python package")
    tests = checkout.selects("test", "all").values()
    words = {Path(word).resolve() for test in tests for word in test.get("command", [])}
    scripts = [*REPOSITORY.glob("tests/**/test_*.py"), *REPOSITORY.glob("tests/bugs/*/**/[!_]*.py")]
    assert len(scripts) > 900
    assert "tests/bugs/newest " in (REPOSITORY / "run").read_text()  # For `./run test-newest`.
    words |= {case.resolve() for case in REPOSITORY.glob("tests/bugs/newest/*.py")}
    assert [script for script in scripts if script.resolve() not in words] == []


def test_the_gate_has_the_main_tests_and_none_that_runs_alone(checkout: Checkout) -> None:
    gate = checkout.selects("test")
    assert {"faults.Faults.OfEveryKindBreakNoPromise", "bodies.drawn"} <= gate.keys()
    nightly = checkout.selects("test", "-R", "^nightly")
    assert nightly and nightly.keys() <= gate.keys()
    assert [name for name, test in gate.items() if test.get("RUN_SERIAL")] == []


def test_the_table_decides_the_tier(checkout: Checkout) -> None:
    table = "18 1.0 bugs.short\n19 1.0 bugs.long\n90 1.0 bugs.gone\n90 1.0 nightly.kept\n"
    names = ["bugs.short", "bugs.long", "bugs.new", "nightly.kept"]
    checkout.schedule("build", "plain", names, table)
    assert checkout.selects("test").keys() == {"bugs.short", "bugs.new", "nightly.kept"}
    assert checkout.selects("test", "-E", "new").keys() == {"bugs.short", "nightly.kept"}
    assert checkout.selects("test", "long").keys() == {"bugs.long"}
    assert checkout.selects("test", "-R", "long|new").keys() == {"bugs.long", "bugs.new"}
    assert checkout.selects("test", "gate", "-R", "long|new").keys() == {"bugs.new"}
    assert checkout.selects("check").keys() == {"bugs.new"}


def test_a_sanitizers_gate_has_the_engines_quick_tests(checkout: Checkout) -> None:
    names = ["library.short", "library.long", "worker.new", "store.new"]
    checkout.schedule(
        "build-thread", "thread", names, "29 1.0 library.short\n30 1.0 library.long\n"
    )
    assert checkout.selects("sanitize", "thread", "gate").keys() == {"library.short", "worker.new"}
    assert checkout.selects("sanitize", "thread").keys() == set(names)


@pytest.mark.parametrize("kind", BUDGETS)
def test_the_gate_is_within_its_budget(checkout: Checkout, kind: str) -> None:
    gate = checkout.selects("test")
    if kind == "thread":
        table = (REPOSITORY / "tests/schedule/thread.txt").read_text()
        checkout.schedule("build-thread", kind, list(checkout.selects("test", "all")), table)
        gate = checkout.selects("sanitize", "thread", "gate")
    seconds = {name: test.get("COST", UNLISTED_SECONDS) for name, test in gate.items()}
    minutes = {name: seconds[name] * gate[name].get("PROCESSORS", 3) / 2 / 60 for name in gate}
    total = sum(minutes.values())
    print(f"{kind}: {len(gate)} tests, {total:.0f} core-minutes")
    dearest = sorted(minutes, key=lambda name: -minutes[name])[:10]
    advice = "make tests quicker, or move some out in tests/schedule/schedule.cmake.in"
    assert total <= BUDGETS[kind], f"{advice}. The dearest are {dearest}"


def test_a_real_runs_log_refreshes_the_table(checkout: Checkout) -> None:
    tool, table = checkout.folder / "tools/reschedule", checkout.folder / "tests/schedule/plain.txt"
    tool.parent.mkdir()
    table.parent.mkdir(parents=True)
    shutil.copy(REPOSITORY / "tools/reschedule", tool)
    kept = ["7 0.1 a.failing", "8 0.2 a.not_run", "9 0.3 unbuilt.test"]
    table.write_text("\n".join([*kept, "50 0.4 a.gone", "50 0.5 a.quick", "50 2.5 a.slow (1)\n"]))
    commands = {"new": "sleep 3", "slow (1)": "sleep 3", "failing": "false", "not_run": "false"}
    tests = [f'add_test("a.{name}" {command})' for name, command in commands.items()]
    quick = ["a.quick", "unbuilt.test_script", "unbuilt_test_NOT_BUILT"]
    checkout.write("build", "\n".join([*tests, *(f"add_test({name} true)" for name in quick)]))
    with open(checkout.folder / "log", "w") as log:
        ctest = ["ctest", "--test-dir", "build", "-j4", "-E", "not_run"]
        subprocess.run(ctest, cwd=checkout.folder, stdout=log)
    subprocess.run([tool, log.name], check=True)
    rows = set(table.read_text().splitlines())
    assert rows >= set(kept)
    timed = {rest: int(s) for s, rest in (row.split(" ", 1) for row in rows - set(kept))}
    # A busy machine may make the quick ones slow.
    assert {row for row in timed if row.split()[1] not in quick} == {"1.0 a.new", "2.5 a.slow (1)"}
    assert all(2 <= seconds < 50 for seconds in timed.values())
