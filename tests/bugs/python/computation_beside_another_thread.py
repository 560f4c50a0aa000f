"""A computation of several loops ends while another thread makes hidden arrays and another program writes its input."""

from _script import check

check(
    """
import threading
tarn.create("tas", (60, 200, 300), dims=("time", "y", "x"))[...] = 1
tas, other = tarn.open_dataarray("tas"), tarn.create("other", (20, 20))
done, end = threading.Event(), time.time() + 60

def beside():
    while not done.is_set() and time.time() < end:
        other.mean(0)

with meanwhile('a = tarn.open("tas"); print(flush=True)\\nfor k in itertools.count(): a[0, 0, 0] = k'):
    thread = threading.Thread(target=beside)
    thread.start()
    for _ in range(2):
        float((tas - tas.mean("time")).cumsum("time").std())
    is_early = thread.is_alive()
    done.set()
    thread.join()
right("it ended") if is_early else bug("it ended only once the other thread had")
"""
)
