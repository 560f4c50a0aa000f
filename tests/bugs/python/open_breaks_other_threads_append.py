"""Promise: docs/reference/python.md: "threads may share an array". docs/program/growing.md: a handle throws only once the program
  "has extended the array or opened it again at a new length", and one that is overtaken gets Conflict.
"""


from _script import check

check(
    """
import threading

def failures():
    errors = []
    for _ in range(50):
        try:
            tarn.open("daily").append(np.ones((1, 2)))
        except tarn.Error as error:
            errors.append(str(error))
    return errors

def watch():
    while not done.wait(0.002):
        tarn.open("daily")

tarn.create("daily", (0, 2), growing=True)
assert not failures()
done = threading.Event()
watcher = threading.Thread(target=watch)
watcher.start()
errors = failures()
done.set()
watcher.join()
bug(f"{len(errors)} of 50 appends failed: {errors[0]}") if errors else right("50 appends succeeded")
"""
)
