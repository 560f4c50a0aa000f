"""A save in the callback of a step's future is part of the step."""

from _user_script import script
from rig import Cluster, verdict

cluster = Cluster()
JOB = """
from concurrent.futures import ThreadPoolExecutor
pool = ThreadPoolExecutor()
def finish(_=None): time.sleep(1), tarn.save(field(), "out/b")
def night():
    tarn.save(field(), "out/a")
    pool.submit(time.sleep, 0.5).add_done_callback(finish)
say(ran=tarn.step(night, name="night"), names=tarn.names("out/"))
sys.stdout.flush(), os._exit(0)
"""
seen = [script(cluster, JOB) for _ in range(2)]
verdict(seen[1]["names"] == ["out/a", "out/b"], f"{seen}")
