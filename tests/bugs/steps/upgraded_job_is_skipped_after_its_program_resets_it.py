"""A half-done job of release 3cbda2d2 doesn't resume, after the upgrade, on first values that its program has just set again."""

# Open bug: expected to fail.
from _release import RELEASE, adopted
from rig import must, verdict

source = "import tarn; tarn.open('whole/total')[:] = 0\n" + (RELEASE / "jobs.py").read_text()
said = must("/usr/bin/python3", "-c", source, "whole", 3, env=adopted("3cbda2d2-steps").env).strip()
verdict("refused" in said or said.endswith(" 3"), f"three days gave: {said}")
