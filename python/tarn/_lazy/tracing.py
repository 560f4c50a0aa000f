"""Gives a result the origins of whatever was read to make it."""

from collections.abc import Callable
from typing import Any

import numpy as np

from tarn import _native
from tarn._origins import add_origins, owner_of
from tarn._transactions import at_one_instant, origins_from


def _resting_on(result: Any, reads: _native.ReadSet) -> Any:
    for one in result if isinstance(result, tuple) else [result]:
        if isinstance(one, np.ndarray):
            add_origins(owner_of(one), origins_from(reads))
    return result.resting_on(reads) if hasattr(type(result), "resting_on") else result


def traced(work: Callable[[], Any]) -> Any:
    """Whatever it reads is of one instant, which its result remembers."""
    return at_one_instant(work, _resting_on)
