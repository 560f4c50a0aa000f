"""What .ci/run runs, and that it fails if any of that does."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
HEAVY = r"^(faults|scale|simulator)\."
# For each tier and number of cores, the stages and what they ask of ./run.
STAGES = {
    ("gate", 32): {
        "thread build": "sanitize thread gate --show-only --quiet",
        "test": "test",
        "thread tests": "sanitize thread gate",
        "lint": "lint gate 32",
    },
    ("full", 32): {
        "thread build": "sanitize thread --show-only --quiet",
        "address build": "sanitize address --show-only --quiet",
        "test": "test all",
        "newest test": "test-newest",
        "thread tests": f"sanitize thread -E {HEAVY}|^(simworld|store|replication|fuzz)",
        "address tests": rf"sanitize address -E {HEAVY}|^nightly\..*(InThreeSweeps|ThatHaveSpilled)",
        "lint": "lint 20",
    },
    ("gate", 2): {"test": "test", "lint": "lint gate"},
    ("full", 2): {"test": "test all", "newest test": "test-newest", "lint": "lint"},
}
for stages in STAGES.values():
    stages.update(packages="packages", build="build all")


def script(file: Path, text: str) -> None:
    file.write_text(f"#!/bin/sh\n{text}\n")
    file.chmod(0o755)


def ci(folder: Path, tier: str, cores: int, then: str = "") -> subprocess.CompletedProcess[str]:
    """Its ./run only notes its arguments, and then does this."""
    shutil.copytree(REPOSITORY / ".ci", folder / ".ci")
    (folder / "bin").mkdir()
    script(folder / "bin/nproc", f"echo {cores}")
    script(folder / "bin/micromamba", "")
    script(folder / "bin/chrt", "")  # Other tests would starve its idle stages.
    script(folder / "run", f'printf "%s\\n" "$*" >>calls\n{then}')
    return subprocess.run(
        [str(folder / ".ci/run"), *(["full"] if tier == "full" else [])],
        env=os.environ | {"PATH": f"{folder}/bin:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("tier, cores", STAGES)
def test_each_stage_runs_once_and_is_timed(tmp_path: Path, tier: str, cores: int) -> None:
    done = ci(tmp_path, tier, cores)
    assert done.returncode == 0, done
    stages = STAGES[tier, cores]
    assert sorted((tmp_path / "calls").read_text().splitlines()) == sorted(stages.values())
    for name in stages:
        assert f" {name} starts" in done.stderr and f" {name} ends after" in done.stdout
        assert f"{name} ok " in done.stdout.splitlines()[-1]


@pytest.mark.parametrize(
    "tier, cores, name", [(*kind, name) for kind, stages in STAGES.items() for name in stages]
)
def test_a_failing_stage_fails_the_run(tmp_path: Path, tier: str, cores: int, name: str) -> None:
    fail = f"""[ "$*" != '{STAGES[tier, cores][name]}' ] || {{ echo error: planted; exit 1; }}"""
    done = ci(tmp_path, tier, cores, fail)
    assert done.returncode == 1, done
    assert done.stdout.splitlines()[-2:] == [f"{name} failed:", " error: planted"]


def test_a_killed_stage_in_the_background_fails_the_run(tmp_path: Path) -> None:
    done = ci(tmp_path, "gate", 32, '[ "$1" != lint ] || kill -KILL $PPID')
    assert done.returncode == 1, done
    assert "lint FAILED" in done.stdout
