"""Steps that a backup holds in doubt don't run again unasked, if an older backup was restored in between."""

import os
import runpy
from pathlib import Path

os.environ["SEED"] = "29"
runpy.run_path(
    str(Path(__file__).with_name("jobs_survive_drawn_changes.py")), run_name="one program"
)
