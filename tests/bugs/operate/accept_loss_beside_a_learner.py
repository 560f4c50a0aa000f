"""`tarn recover --accept-loss` resumes a group in mid-move, also if the new replica has more of the log than the voter that is left."""

import shutil
import time

from _lab import Lab, said, until
from rig import TARN, verdict

lab = Lab(3)
lab.python(
    "import tarn, numpy as np; tarn.create('a', (48, 1 << 16), 'int64', block=(1, 1 << 16))[...] = np.random.randint(1 << 60, size=(48, 1 << 16))"
)
lab.must(TARN, "add", "--host", lab.host(3), "--port", lab.port, "--replace", 0)
lab.start_node(3, "--disk", "1M")
until(lambda: lab.status()["nodes"][3].get("replicas", 0) >= 3, 30)
time.sleep(2)  # It has their logs.
lab.stop_node(2)
print(said(lab.python("import tarn\nfor k in range(5): tarn.open('a')[:, 0] = k")))
time.sleep(1)
lab.stop_all()
for node in 0, 1:
    shutil.rmtree(lab.data / f"node-{node}")
for node in range(4):
    lab.start_node(node)
time.sleep(2)
for _ in range(2):
    done = lab.tarn("recover", "--yes", "--accept-loss")
    if serves := until(lambda: lab.status()["serving"], 3):
        break
verdict(serves, said(done))
