"""A replacement keeps another program's write, even if it is suspended after its last look at the old array."""

from _script import check

check(
    '''
WRITER = """
import os, signal, sys, time, tarn
array = tarn.open("counts")
print(flush=True), input(), time.sleep(0.1)
os.kill(os.getppid(), signal.SIGSTOP)
try:
    array[0, 0] = 1
finally:
    os.kill(os.getppid(), signal.SIGCONT)
"""
tarn.create("counts", (256, 2**20), "int8")
writer = subprocess.Popen([sys.executable, "-c", WRITER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
writer.stdout.readline()
compute = tarn._native.Unpublished.add

def compute_and_tell(*arguments):
    made = compute(*arguments)
    writer.stdin.write(bytes([10]))
    return made

tarn._native.Unpublished.add = compute_and_tell
with contextlib.suppress(tarn.Error):
    tarn.save(tarn.open_dataarray("counts")[:1], "counts", mode="w")
is_lost = writer.wait() == 0 and tarn.open("counts")[0, 0] != 1
bug("the write was confirmed, and is gone") if is_lost else right("the write is kept, or failed")
'''
)
