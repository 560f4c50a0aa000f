"""Finds numba functions whose compiled code no longer follows from their globals.

They travel as their Python, and are compiled again on the nodes.
"""

import sys
from typing import Any

from tarn._graphs.interpreter.constants import described


def _present_value(function: Any, node: Any) -> Any:
    if type(node).__name__ == "FreeVar":
        cells = dict(zip(function.__code__.co_freevars, function.__closure__ or ()))
        return cells[node.name].cell_contents if node.name in cells else node.value
    is_named = node.name in function.__code__.co_names  # numba may have inlined another function.
    return function.__globals__.get(node.name, node.value) if is_named else node.value


def why_outdated(value: Any) -> str | None:
    if not type(value).__module__.startswith("numba.") or not callable(value):
        return None
    dispatcher = getattr(getattr(value, "gufunc_builder", None), "nb_func", value)
    dispatcher = getattr(value, "_dispatcher", dispatcher)
    ir = sys.modules["numba.core.ir"]
    for compiled in list(getattr(dispatcher, "overloads", {}).values()):
        blocks = getattr(compiled.type_annotation, "blocks", {}).values()
        for node in (one.value for block in blocks for one in block.find_insts(ir.Assign)):
            if isinstance(node, ir.Global | ir.FreeVar):
                if described(node.value) != described(_present_value(dispatcher.py_func, node)):
                    return (
                        f"`{node.name}` has changed since numba compiled "
                        f"{dispatcher.py_func.__name__} with it, so the nodes would compile another "
                        f"function than your program has. Pass it as an argument"
                    )
    return None
