"""During a backup of over 2,048 arrays, a write to full disks is saved, and costs only the deleted arrays whose room it needs."""

from _slow_backup import backing_up, filled, said
from rig import verdict

WRITE = """
try: save("new", 36); print("saved,", end=" ")
except tarn.Error as error: print("FAILED:", str(error)[:70], end=", ")
print(len(tarn.deleted("old/")), "of 8 deleted arrays are left")
"""
cluster = filled(21)
with backing_up(cluster):
    saw = said(cluster, WRITE)
verdict(saw.startswith("saved") and " 0 of 8" not in saw, saw)
