"""A replacement that reads its own name keeps every increment that another program had confirmed."""

from _script import check

check(
    '''
WRITER = """
import contextlib, select, sys, tarn
count = 0
while not select.select([sys.stdin], [], [], 0.01 * (count % 12))[0]:
    with contextlib.suppress(tarn.Error):
        tarn.open("counts").fetch_add((count % 8, 0), 1)
        count += 1
        print(count, flush=True)
"""
tarn.create("counts", (8, 20000), "int32", block=(1, 20000))
pipe = subprocess.PIPE
with subprocess.Popen([sys.executable, "-c", WRITER], stdin=pipe, stdout=pipe, bufsize=0) as writer:
    first = writer.stdout.readline()
    saved = 0
    for _ in range(25):
        with contextlib.suppress(tarn.Conflict):
            tarn.save(tarn.open_dataarray("counts")[::-1], "counts", mode="w")
            saved += 1
    confirmed = int((first + writer.communicate()[0]).split()[-1])
total = tarn.open("counts").sum()
(right if total == confirmed else bug)(f"{total} of {confirmed} are left after {saved} of 25 saves")
'''
)
