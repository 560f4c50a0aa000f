"""A step that release 3cbda2d2 saved, and that wrote nothing, is not skipped once the array that it read has been replaced."""

# Open bug: expected to fail.
from _release import adopted
from rig import must, verdict

JOB = """
import tarn
tarn.remove("rain")
tarn.create("rain", 1)[0] = -1
try: print("ran" if tarn.step(lambda: tarn.open("rain")[0], name="checks/clip") else "skipped")
except tarn.Error: print("refused")
"""
said = must("/usr/bin/python3", "-c", JOB, env=adopted("3cbda2d2-steps").env).strip()
verdict(said != "skipped", f"beside another array, the step was {said}")
