"""Follows the tutorial as a reader would. The fixture's cluster stands for its first section."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from conftest import TARN, run

PAGE = Path(__file__).parents[2] / "docs/start/tutorial.md"
PROGRAMS = {"tarn": str(TARN), "python3": sys.executable}


def save(program: str) -> None:
    """Its first line is a comment that names its file."""
    _, name = program.splitlines()[0].split()
    Path(name).write_text(program, "utf-8")


def replay(transcript: str) -> None:
    """Each command must print just what the page shows below it."""
    for entry in re.split(r"^\$ ", transcript, flags=re.M)[1:]:
        command, _, shown = entry.partition("\n")
        program, *arguments = shlex.split(command)
        assert run(PROGRAMS.get(program, program), *arguments) == shown, command


@pytest.fixture(autouse=True)
def empty_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MPLBACKEND", "agg")
    monkeypatch.setenv("MPLCONFIGDIR", str(tmp_path / ".matplotlib"))
    # Its first import lists the fonts, and prints a notice if that is slow.
    subprocess.run([sys.executable, "-c", "import matplotlib.font_manager"], check=True)


def test_the_page_leads_to_the_anomalies_and_their_plot() -> None:
    for language, text in re.findall(r"^```(\w+)\n(.*?)^```", PAGE.read_text("utf-8"), re.M | re.S):
        if language in ("python", "cpp"):
            save(text)
        elif language == "console":
            replay(text)

    months = xr.load_dataset("sst.nc").sst.astype("float64").groupby("time.month")
    expected = months - months.mean()
    run(TARN, "export", "python/anomaly", "python.nc")
    for file in "python.nc", "anomaly.nc":
        found = xr.load_dataset(file).anomaly
        np.testing.assert_allclose(found, expected, rtol=0, atol=1e-12)
        for axis in "time", "lat", "lon":
            np.testing.assert_array_equal(found[axis], expected[axis])

    picture = Path("python.png").read_bytes()
    assert picture.startswith(b"\x89PNG") and picture == Path("cpp.png").read_bytes()
