"""Which arrays would share their memory in NumPy, where arithmetic in place changes them all."""

import gc
import weakref
from collections.abc import Callable
from typing import Any, Self

from tarn._native import Expression

Step = Callable[[Expression], Expression]


class Aliased:
    """An expression that knows the views that were taken of it, for as long as they are in use."""

    expression: Expression
    made_from: Any  # These two say how its values came about, until they change.
    stored_in: dict[str, str] | None
    _steps: tuple[Step, ...] = ()  # They lead here from the array that would own the memory.
    _family: "weakref.WeakValueDictionary[int, Aliased] | None" = None

    def _adopted(self, view: Self, step: Step) -> Self:
        """Notes that `step` made the view from this array."""
        if self._family is None:
            self._family = weakref.WeakValueDictionary({id(self): self})
        view._family, view._steps = self._family, (*self._steps, step)
        self._family[id(view)] = view
        return view

    def _aliases(self) -> list["Aliased"]:
        members = [one() for one in self._family.valuerefs()] if self._family else []
        return [one for one in members if one is not None and one is not self]

    def _change(self, expression: Expression) -> None:
        """Gives it and its views other values. Raises if any other array would change too."""
        depth = len(self._steps)

        def reaches_others() -> bool:
            return any(one._steps[:depth] != self._steps for one in self._aliases())

        if reaches_others():
            gc.collect()  # Some may be out of use.
        if reaches_others():
            raise TypeError(
                "this is a view of another array on the cluster, which arithmetic in place can't "
                "change. For a -= b, write a = a - b. To change a part of an array, use where()"
            )
        for one in self, *self._aliases():
            one.made_from = one.stored_in = None
            one.expression = expression
            for step in one._steps[depth:]:
                one.expression = step(one.expression)
