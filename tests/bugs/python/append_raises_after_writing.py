"""`append` raises a plain tarn.Error although the rows were added, so a program that tries again adds them twice.

Promise: docs/guarantees.md: "Any Error but OutcomeUnknown means that nothing was written."
Happens: another program renames the array away and back. Some appends raise "there is no array named ...", and yet the array
  is longer. A majority that is lost at that moment does the same to `tarn.save`, which then raises "listing arrays failed".
Expected: the array has as many rows as there were appends that returned.
How often: a few in a hundred appends here.
Cause: python/native/module.cpp, "append", describes and opens the array by name after labels::extend has succeeded, and lets
  a failure of that through. It has no need to: extend returns the longer array.
"""

# Open bug: expected to fail.

from _script import check

check(
    '''
tarn.create("daily", (0, 2), growing=True)
MOVER = """
print(flush=True)
while True:
    tarn.rename("daily", "moved"); tarn.rename("moved", "daily"); time.sleep(np.random.random() / 30)
"""
def opened():
    while True:
        with contextlib.suppress(tarn.Error):
            return tarn.open("daily")

returned, end = 0, time.time() + 60
with meanwhile(MOVER):
    while time.time() < end:
        try:
            opened().append(np.ones((1, 2)))
            returned += 1
        except tarn.OutcomeUnknown as error:
            returned += tarn.settle(error.id)
        except tarn.Error as error:
            if len(opened()) != returned:
                bug(f"append {returned + 1} added its row, and raised {type(error).__name__}: {error}")
assert returned > 100
right(f"{returned} appends returned, and none that raised added a row")
'''
)
