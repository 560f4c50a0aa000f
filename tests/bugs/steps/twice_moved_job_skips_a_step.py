"""As jobs_in_one_program_survive_drawn_changes, at a seed where a job is reset and then moved twice."""

# Open bug: expected to fail.

import os
import runpy
from pathlib import Path

os.environ["SEED"] = "22"
runpy.run_path(
    str(Path(__file__).with_name("jobs_survive_drawn_changes.py")), run_name="one program"
)
