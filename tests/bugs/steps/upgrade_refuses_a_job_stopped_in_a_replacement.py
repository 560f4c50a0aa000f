"""Python jobs resume after the upgrade, though release 9ccf3457 was killed just as one of them replaced an array."""

from _release import RELEASE, adopted
from rig import must, verdict

JOBS = f"""
import runpy, sys
for job in range(12):
    sys.argv[1:] = f"j{{job}}", "8"
    runpy.run_path("{RELEASE}/jobs.py")
"""
said = must("/usr/bin/python3", "-c", JOBS, env=adopted("9ccf3457-stopped").env)
ends = [line.split()[-2:] for line in said.splitlines()]
verdict(ends == [["ran", "8"]] * 12, f"eight days of each job ended in {ends}")
