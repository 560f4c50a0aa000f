from __future__ import annotations

from collections.abc import Sequence
from enum import Enum
from typing import Any, TypeAlias

from numpy.typing import NDArray

Values: TypeAlias = tuple[str, bytes]  # A type's name, and elements of that type.
Attributes: TypeAlias = dict[str, Any]  # Numbers are Values. The rest are as JSON gives them.
Label: TypeAlias = tuple[list[str], list[int], Values, Attributes]  # With dimensions and shape.
# An array's attributes, its labels, its file's attributes, its dimensions and its shape.
Field: TypeAlias = tuple[Attributes, dict[str, Label], Attributes, list[str], list[int]]
_Buffer: TypeAlias = NDArray[Any]  # C-contiguous, and of the array's type unless it holds indices.
_Shape: TypeAlias = Sequence[int]

version: str
digest_prefix: str  # See src/files/digest.hpp.

class Distribution(Enum):
    block = 0
    block_cyclic = 1
    cyclic = 2

class Reduction(Enum):
    sum = 0
    mean = 1
    min = 2
    max = 3
    count = 4

# src/caller/library/read_set.hpp describes it.
class Origin:
    id: int
    name: str
    description: int
    is_waived: bool
    def waive(self) -> None: ...
    def is_unchanged(self) -> bool: ...
    def set_state(self, number: int, /) -> None: ...

class ReadSet:
    def __init__(self, shares_snapshot: bool, /) -> None: ...
    def confirm(self) -> None: ...
    def fix_instant(self) -> None: ...
    def explain_failure(self) -> None: ...
    def for_next_try(self) -> ReadSet | None: ...
    def note_array(self, array: Handle, /) -> None: ...
    def note_origins(self, origins: list[Origin], /) -> None: ...
    def origins(self) -> list[Origin]: ...
    # Of all that the program's own code has seen.
    def lineage_now(self) -> Lineage: ...
    def unlock(self) -> None: ...
    def end(self) -> None: ...

# src/caller/library/lineage.hpp describes it.
class Lineage:
    def __init__(self, parts: list[Lineage], /) -> None: ...

class Handle:
    id: int
    name: str
    is_tag: bool
    is_mask: bool
    type: str
    shape: list[int]
    block: list[int]
    dimensions: list[str]
    def field(self) -> Field: ...
    # The same, with all the axes that its first stands for.
    def unstacked_field(self) -> Field: ...
    # The labels in which appended values must agree with the array.
    def placing_labels(self) -> set[str]: ...
    # Raises ValueError unless this is the coordinate of which the array keeps a digest.
    def check_digest(
        self,
        name: str,
        dimensions: list[str],
        shape: _Shape,
        values: Values | list[str],
        units: str,
        /,
    ) -> None: ...
    def read(self, index: _Shape, out: _Buffer, /) -> None: ...
    # Each takes two values. The first is the operand and the result; the second is `desired`.
    def write(self, index: _Shape, pair: _Buffer, /) -> None: ...
    def fetch_add(self, index: _Shape, pair: _Buffer, /) -> None: ...
    def compare_exchange(self, index: _Shape, pair: _Buffer, /) -> None: ...
    def read_box(self, first: _Shape, extents: _Shape, out: _Buffer, /) -> None: ...
    def read_outer(self, axes: list[_Buffer], out: _Buffer, /) -> None: ...
    def gather(self, places: _Buffer, out: _Buffer, /) -> None: ...
    def write_box(self, first: _Shape, extents: _Shape, values: _Buffer, /) -> None: ...
    # A meaning is the attributes that came with the values, under "", or with a label's.
    def append(
        self,
        extents: _Shape,
        values: _Buffer | Handle,
        coords: dict[str, list[float] | list[str]],
        meanings: list[tuple[str, Attributes]],
        reads: ReadSet | None,  # Those of the save that this is a part of.
        /,
    ) -> tuple[Handle, list[str]]: ...  # With warnings.
    def fill(self, first: _Shape, extents: _Shape, value: _Buffer, /) -> None: ...
    def scatter(self, places: _Buffer, values: _Buffer, /) -> None: ...
    def result_type(self, reduction: Reduction, /) -> str: ...
    def reduce(self, reduction: Reduction, axes: _Shape, out: _Buffer, /) -> None: ...

operations: list[str]
most_ordered_terms: int  # A longer sum is not added in NumPy's order.

class Fold(Enum):
    sum = 0
    prod = 1
    mean = 2
    var = 3
    min = 4
    max = 5
    argmin = 6
    argmax = 7
    quantile = 8

class Between(Enum):
    linear = 0
    lower = 1
    higher = 2
    midpoint = 3
    nearest = 4
    median = 5

class Adding(Enum):
    as_sum = 0
    in_turn = 1
    paired_terms = 2
    paired_products = 3

# An offset, a stride for each axis of a view, and perhaps a table that their sum is looked up in,
# or a divisor and a modulus for it.
AxisMap: TypeAlias = tuple[int, _Shape, _Buffer | tuple[int, int] | None]

# src/caller/dynamic/expressions/expression.hpp describes it.
class Expression:
    shape: list[int]
    strides: list[int]  # In elements, as NumPy would hold it. They decide the order of a sum.
    has_several_sources: bool  # Arrays, reads that were made to build it, or origins.
    # The same values, which can be computed only while what was read is unchanged.
    def resting_on(self, reads: ReadSet, /) -> Expression: ...
    def with_origins(self, origins: list[Origin], /) -> Expression: ...
    def with_lineages(self, lineages: list[Lineage], /) -> Expression: ...
    # For its values, once they have been read.
    def lineage_now(self) -> Lineage: ...
    # A whole array, and the box of it that holds these values in their order, if one does.
    def stored_box(self) -> tuple[Expression, list[int], list[int]] | None: ...
    def laid_out(self, strides: _Shape, /) -> Expression: ...
    @staticmethod
    def of_array(array: Handle, /) -> Expression: ...
    @staticmethod
    def of_values(type: str, shape: _Shape, doubles: _Buffer, /) -> Expression: ...
    @staticmethod
    def apply(operation: str, type: str, inputs: list[Expression], /) -> Expression: ...
    @staticmethod
    def join(inputs: list[Expression], axis: int, /) -> Expression: ...
    def view(self, shape: _Shape, maps: Sequence[AxisMap], /) -> Expression: ...
    def reduce(
        self,
        axes: _Shape,
        fold: Fold,
        skips_nan: bool,
        parameter: float,
        between: Between,
        type: str,
        is_before_numpy_2_3: bool,
        adding: Adding,
        /,
    ) -> Expression: ...

# A name, values, a shape, dimensions, attributes, labels, and the file's attributes. Here a label's
# values may be an Expression, and an attribute that is neither numbers nor text is its JSON's bytes.
NewArray: TypeAlias = tuple[
    str, Expression, _Shape, list[str], Attributes, dict[str, Label], Attributes
]

# Arrays that others can't see yet. The first call of the last two decides for all of them.
class Unpublished:
    # Makes them a named step's. This and `publish` give False if that is skipped.
    def begin_step(self, name: str, /) -> bool: ...
    # Lets them take these names from other arrays. Gives handles that only describe those.
    def replace(self, names: list[str], reads: ReadSet, /) -> list[Handle]: ...
    # Zeros to be filled, which become the values of the array that is added under this name.
    def reserve(self, name: str, type: str, shape: _Shape, grows: bool, /) -> Handle: ...
    # Computes the others' values, from one snapshot.
    def add(self, arrays: list[NewArray], /) -> list[Handle]: ...
    def publish(self, reads: ReadSet, /) -> bool: ...
    def discard(self) -> None: ...

# src/caller/dynamic/graphs/graph.hpp describes these.
GraphTask: TypeAlias = tuple[list[int], int, bool, bool, bool]
GraphBox: TypeAlias = tuple[int, _Shape, _Shape]

class Bundle:
    tasks: list[int]
    kept: list[int]

class GraphJob:
    def __init__(self, what: str, command: bytes, common: bytes, /) -> None: ...
    # The bundle also keeps the values `more`, whose numbers come after those of all tasks.
    def add(
        self, bundle: Bundle, code: bytes, parts: _Shape, boxes: list[GraphBox], more: _Shape, /
    ) -> None: ...
    def run(
        self, arrays: list[Expression], parts: list[bytes], wanted: _Shape, targets: _Shape, /
    ) -> list[bytearray]: ...

def cut_into_bundles(tasks: list[GraphTask], wanted: _Shape, /) -> list[Bundle]: ...

# It computes all that it is given from one snapshot.
def read(wanted: list[tuple[Expression, _Buffer]], /) -> None: ...

# A box of an array comes from the snapshot that the computation has for its chunks.
def read_chunk(values: Expression, out: _Buffer, /) -> None: ...

# For one that another process will make.
def note_read(values: Expression, /) -> None: ...
def available_memory() -> int: ...
def checksum(values: _Buffer, /) -> int: ...
def create(
    name: str,
    type: str,
    shape: _Shape,
    attributes: dict[str, str],
    distribution: Distribution,
    block: _Shape,
    like: Handle | None,
    /,
) -> Handle: ...
def open(name: str, /) -> Handle: ...
def reopen(name: str, least_length: int, /) -> Handle: ...
def convert_times(times: list[float], units: str, wanted: str, calendar: str, /) -> list[float]: ...
def note_length(array: Handle, /) -> None: ...
def name_of(id: int, /) -> str | None: ...
def exists(name: str, /) -> bool: ...
def names(prefix: str, /) -> list[str]: ...
def selected(prefix: str, /) -> list[str]: ...
def deleted(prefix: str, /) -> list[str]: ...
def remove(name: str, now: bool, /) -> bool: ...
def copy(source: str, to: str, /) -> None: ...
def create_tag(source: str, tag: str, /) -> None: ...
def undelete(name: str, to: str | None, /) -> None: ...
def rename(old: str, new: str, /) -> None: ...
def settle(call_id: str, /) -> bool: ...
