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
