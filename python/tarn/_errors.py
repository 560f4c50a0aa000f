import os
import sys
import traceback

LIBRARIES = "tarn", "dask", "xarray", "flox", "numpy", "contextlib"


class Error(Exception):
    """Unless it is an OutcomeUnknown, the operation that raised it has written nothing."""


class Conflict(Error):
    """Another program changed data that the operation had read."""


class OutcomeUnknown(Error):
    """The write may still take effect, all of it or none. `settle(error.id)` tells which."""

    def __init__(self, message: str, call_id: str) -> None:
        super().__init__(message, call_id)
        self.id = call_id

    def __str__(self) -> str:
        return str(self.args[0])


def users_line() -> str:
    """How errors and records name the call that is running, such as " at week.py:12"."""
    for frame, line in traceback.walk_stack(sys._getframe()):
        if str(frame.f_globals.get("__name__")).partition(".")[0] not in LIBRARIES:
            return f" at {os.path.basename(frame.f_code.co_filename)}:{line}"
    return ""
