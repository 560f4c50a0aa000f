"""Attributes and numbers, on their way to and from C++."""

import datetime
import functools
import json
import os
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tarn import _native


def numbers_of(values: "_native.Values") -> NDArray[Any]:
    return np.frombuffer(values[1], values[0]).copy()


def attributes_of(attributes: "_native.Attributes") -> dict[str, Any]:
    return {
        name: numbers_of((value[0], value[1])).squeeze()[()] if isinstance(value, tuple) else value
        for name, value in attributes.items()
    }


def native_numbers(values: Any) -> "_native.Values":
    return values.dtype.name, values.astype(values.dtype.name).tobytes()


def _plain(name: Any, value: Any) -> Any:
    """Dates, durations and paths become text."""
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, np.ndarray | np.generic):
        return (value.astype(str) if value.dtype.kind in "mM" else value).tolist()
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if isinstance(value, datetime.timedelta):
        return str(value)
    if hasattr(value, "tolist"):  # Such as pandas' objects.
        return value.tolist()
    raise TypeError(
        f"the attribute {name!r} holds a {type(value).__name__}, which can't be stored. Give it as "
        f"text or numbers"
    )


def native_attributes(attributes: Mapping[Any, Any]) -> "_native.Attributes":
    typed: dict[str, Any] = {}
    for name, value in attributes.items():
        array = np.asarray(None if isinstance(value, Mapping) else value)
        if array.dtype.kind not in "iufU":
            value = json.loads(json.dumps(value, default=functools.partial(_plain, name)))
            array = np.asarray(None if isinstance(value, Mapping) else value)
        if array.dtype.kind == "U" and array.ndim <= 1:
            typed[str(name)] = array.tolist()
        elif array.dtype.kind in "iuf" and array.ndim <= 1:
            typed[str(name)] = native_numbers(array)
        else:
            typed[str(name)] = json.dumps(value).encode()
    return typed
