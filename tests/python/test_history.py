"""What `tarn explain` says of a Python program."""

import sys
from pathlib import Path

from conftest import TARN, new_name, run

SCRIPT = """import sys, numpy, tarn, xarray
tarn.save(xarray.DataArray(numpy.ones(25_000_000, "f4")), sys.argv[1])
tarn.save(tarn.open_dataarray(sys.argv[1]) + 1, sys.argv[1] + "-more")
"""


def test_lazy_computations_have_the_users_lines(tmp_path: Path) -> None:
    (tmp_path / "week.py").write_text(SCRIPT)
    run(sys.executable, tmp_path / "week.py", new_name())
    assert "computation at week.py:3" in run(TARN, "explain")
