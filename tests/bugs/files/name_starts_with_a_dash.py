"""`tarn rm` can't remove an array whose name starts with a dash, even after `--`, or is `++`.

Promise: docs/program/files.md, "Names are taken literally".
Cause: `tarn` does not hand `--`, or a lone `++`, on to `tarn-files`.
"""

# Open bug: expected to fail.

from _files import Lab
from rig import verdict

lab = Lab()
lab.py("for name in ('-x', '++', 'plain'): tarn.create(name, (1,))")
lab.ok("rm", "plain")
said = lab.tarn("rm", "--", "-x").stderr + lab.tarn("rm", "++").stderr
left = lab.py("print(*tarn.names())")
verdict(not left, f"the arrays that are left: {left or 'none'}. {said}")
