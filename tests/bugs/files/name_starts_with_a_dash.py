"""`tarn rm` removes an array whose name is `++`, or after `--` one whose name starts with a dash."""

from _files import Lab
from rig import verdict

lab = Lab()
lab.py("for name in ('-x', '++', 'plain'): tarn.create(name, (1,))")
lab.ok("rm", "plain")
said = lab.tarn("rm", "--", "-x").stderr + lab.tarn("rm", "++").stderr
left = lab.py("print(*tarn.names())")
verdict(not left, f"the arrays that are left: {left or 'none'}. {said}")
