"""After `x = a[0]; x[1] = 5` the array has the value, or the program has been told."""

# Open bug: expected to fail.
from rig import Cluster, verdict

done = Cluster().python(
    "import tarn; a = tarn.create('a', (2, 2)); x = a[0]; x[1] = 5; print(x[1], a[0, 1])"
)
verdict(done.stdout != "5.0 0.0\n", done.stdout + done.stderr[-200:])
