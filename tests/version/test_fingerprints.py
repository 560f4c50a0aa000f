"""Which edits to the sources change a build's two versions."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


def versions(tree: Path) -> list[str]:
    """The interface's version, and the protocol's."""
    script = tree / "cmake/fingerprints.cmake"
    settings = [f"-DSOURCE={tree}", "-DRELEASE=1.2.3", f"-DOUTPUT={tree}/out"]
    subprocess.run(["cmake", *settings, "-P", script], check=True)
    return re.findall(r'"(1\.2\.3\+\w+)"', (tree / "out/of_library.cpp").read_text())


def copy_of_sources(tree: Path) -> Path:
    for folder in ["cmake", "include", "src"]:
        shutil.copytree(REPOSITORY / folder, tree / folder)
    return tree


@pytest.mark.parametrize(
    "file, line, changes",
    [
        ("include/tarn/detail/context.hpp", "int field;", [True, True]),
        ("cmake/program.cmake", "set(option 1)", [True, True]),
        ("src/store/blocks/protocol.hpp", "int field;", [False, True]),
        ("src/base/scheduler.hpp", "using UsedInAMessage = int;", [False, True]),
        ("src/net/frame.hpp", "int field;", [False, True]),
        ("src/base/layout/layout.cpp", "int group;", [False, True]),
        ("src/node/new.cpp", "struct New { int a; TARN_FIELDS(a) };", [False, True]),
        ("src/store/replication/raft.cpp", "int fix;", [False, False]),
        ("src/caller/loops/chain.hpp", "int fix;", [False, False]),
    ],
)
def test_an_edit(tmp_path: Path, file: str, line: str, changes: list[bool]) -> None:
    tree = copy_of_sources(tmp_path)
    before = versions(tree)
    written = (tree / "out/of_library.cpp").stat().st_mtime_ns
    with open(tree / file, "a") as source:
        print(line, file=source)
    assert [old != new for old, new in zip(before, versions(tree))] == changes
    assert ((tree / "out/of_library.cpp").stat().st_mtime_ns != written) == any(changes)


def test_the_folder_does_not_matter(tmp_path: Path) -> None:
    one, other = (copy_of_sources(tmp_path / name) for name in ["one", "and another"])
    assert versions(one) == versions(other)
