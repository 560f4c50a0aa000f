"""No named step writes an array to which an export of a job's array was appended, until its owner says so."""

from _moved_values import python, tarn
from rig import verdict

for file in "plain", "stepped":
    for how in "command", "python":
        tarn("import", "--append", "start.nc", "--var", "v", "--as", f"{how}-{file}")
    tarn("import", "--append", f"{file}.nc", "--var", "v", "--as", f"command-{file}")
    python(f"tarn.open('python-{file}').append(xr.open_dataarray('{file}.nc'))")
said = python(
    "print(*map(job, ['command-plain', 'python-plain', 'command-stepped', 'python-stepped']))"
)
tarn("accept", "--resume-steps", "command-stepped")
said += " " + python("print(job('command-stepped'))")
verdict(said == "1 1 refused refused 2", f"the jobs gave: {said}")
