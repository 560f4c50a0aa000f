"""As jobs_survive_drawn_changes, but one program runs both Python jobs and makes all the changes."""

import runpy
from pathlib import Path

runpy.run_path(
    str(Path(__file__).with_name("jobs_survive_drawn_changes.py")), run_name="one program"
)
