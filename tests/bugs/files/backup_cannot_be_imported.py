"""Export and import are the manual's way to back up and restore, and a chunk "may take 256 MiB"
(program/files.md).
"""

from _files import Lab
from rig import verdict

lab = Lab()
for name in "control", "depth":
    lab.py(f'tarn.create("{name}", (2500, 2000), "f4", dims=("time", "depth"))[...] = 7')
    if (
        lab.tarn(
            "export", name, f"{name}.nc", "--chunks", "time=2500", "--compress", "1"
        ).returncode
        and name == "depth"
    ):
        verdict(True, "the export refused")
lab.ok("import", "control.nc", "--var", "control", "--as", "restored-control")
done = lab.tarn("import", "depth.nc", "--var", "depth", "--as", "restored")
verdict(
    done.returncode == 0 and lab.py('print(tarn.open("restored").min())') == "7.0",
    done.stderr or done.stdout,
)
