"""Times bulk writes and reads from Python and from C++ in turn, each in a fresh process."""

import subprocess
import sys
import time

import numpy as np
import tarn

ROUNDS = 5


def measure(maps: int) -> None:
    array = tarn.create("rates", (maps, 512, 512), "f4")
    values = np.sin(np.arange(array.size) * 1e-3).astype("f4").reshape(array.shape)
    array.count()  # Starts the workers.
    start = time.perf_counter()
    array[...] = values
    written = time.perf_counter()
    found = array[...]
    print(written - start, time.perf_counter() - written)
    tarn.remove("rates")
    assert np.array_equal(found, values)


def compare(program: str) -> None:
    commands = {"C++": [program], "Python": [sys.executable, __file__, "--measure"]}
    print("   MiB  language  write MiB/s (range)  read MiB/s (range)")
    for maps in (16, 256, 1024):  # A map is 1 MiB.
        seconds = [
            [
                subprocess.check_output([*command, str(maps)]).split()
                for command in commands.values()
            ]
            for _ in range(ROUNDS)
        ]
        for language, rates in zip(commands, maps / np.array(seconds, float).transpose(1, 2, 0)):
            cells = (f"{np.median(rate):6.0f} ({min(rate):.0f}-{max(rate):.0f})" for rate in rates)
            print(f"{maps:6}  {language:8}", *(f"{cell:20}" for cell in cells), flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "--measure":
        measure(int(sys.argv[2]))
    else:
        compare(sys.argv[1])
