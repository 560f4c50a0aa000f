"""The functions of <tarn/files.hpp> throw tarn::Error (program/files.md, program/errors.md)."""

import resource
import signal

from _files import Lab
from rig import undecided, verdict

lab = Lab()
lab.py(
    'tarn.create("v", (8, 500, 500), "f4")[...] = np.random.default_rng(0).random((8, 500, 500), "f4")'
)


def export(room, *options):
    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))

    return lab.tarn("export", "v", *options, preexec_fn=limit).returncode


if export(1000, "a.zarr") != 1:
    undecided("the control, to Zarr, did not fail cleanly")
codes = [
    export(1000, "a.nc"),
    export(2_000_000, "a.nc"),
    export(2_000_000, "a.nc", "--compress", "1"),
]
verdict(
    codes == [1, 1, 1],
    f"with room for 1 kB, for 2 MB, and for 2 MB compressed, the exports exited {codes}",
)
