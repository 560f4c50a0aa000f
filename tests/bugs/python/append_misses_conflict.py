"""Two programs append the same day, and neither gets Conflict, so that every later day is at the wrong index.

Promise: docs/program/python.md: `append` "raises tarn.Conflict if it has grown or been replaced since `a` was opened".
  docs/program/growing.md: of two programs at once, "one that is overtaken throws Conflict, and adds nothing".
Happens: each of four programs opens the array and appends a row that holds the length that it saw. Some rows land one
  index later, after a rival's row for the same index.
Expected: row i holds i.
How often: about 1 append in 50 here.
Cause: python/native/module.cpp, "append", compares the handle with one `describe(name)`, and then labels::extend makes
  another, and extends whatever that finds. The handle's identity and length are no condition of the extension itself.
"""

# Open bug: expected to fail.

from _script import check

check(
    '''
tarn.create("daily", (0, 2), growing=True)
APPENDER = """
print(flush=True)
while True:
    try:
        a = tarn.open("daily")
        a.append(np.full((1, 2), len(a)))
    except tarn.Conflict:
        time.sleep(np.random.random() / 100)
"""
end = time.time() + 75
with meanwhile(APPENDER), meanwhile(APPENDER), meanwhile(APPENDER), meanwhile(APPENDER):
    while time.time() < end:
        time.sleep(3)
        days = tarn.open("daily")[:, 0]
        if (wrong := np.flatnonzero(days != np.arange(len(days)))).size:
            break
assert wrong.size or len(days) > 100
bug(f"index {wrong[0]} of {len(days)} was appended through a handle of length {days[wrong[0]]:.0f}") if wrong.size else right(f"{len(days)} appends each landed where their handle ended")
'''
)
