"""A job goes on though another user has created an array under a name that it has finished with."""

from _shared_cluster import Shared
from rig import must, undecided, verdict

cluster = Shared(3)
ann, bob = cluster.env | cluster.user("ann"), cluster.user("bob")
JOB = """
import numpy, tarn, xarray
get = tarn.open_dataarray
tarn.step(lambda: tarn.save(xarray.DataArray(numpy.ones(4)), 'scratch'), name='run/prepare')
if tarn.step(lambda: tarn.save(get('scratch') + 1, 'bob/state'), name='run/start'):
    tarn.remove_intermediate('scratch')
for day in range({}):
    tarn.step(lambda: tarn.save(get('bob/state') + 1, 'bob/state', mode='w'), name=f'run/day-{{day}}')
print(float(get('bob/state')[0]))
"""


def night(days, anns_name):
    must("/usr/bin/python3", "-c", f"import tarn; tarn.create('{anns_name}', (3,))", env=ann)
    done = cluster.python(JOB.format(days), env=bob)
    return done.stdout.strip() or done.stderr.splitlines()[-1]


for days in 1, 2:
    if (said := night(days, f"other-{days}")) != f"{days + 2}.0":
        undecided(f"the control failed: {said}")
said = night(3, "scratch")
verdict(said == "5.0", f"Bob's job gave: {said}")
