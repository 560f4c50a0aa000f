"""C++ expressions that know their type and size, so that none has undefined behaviour."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Type:
    name: str  # As in harness/common.hpp.

    @property
    def bits(self) -> int:
        return int(self.name[1:])

    @property
    def is_float(self) -> bool:
        return self.name[0] == "f"

    @property
    def is_signed(self) -> bool:
        return self.name[0] == "i"

    @property
    def bound(self) -> int:
        """No integer of this type has a greater magnitude."""
        return 1 << (self.bits - self.is_signed)

    def __str__(self) -> str:
        return self.name


I32, I64, U32, U64, F32, F64 = map(Type, ["i32", "i64", "u32", "u64", "f32", "f64"])
NARROW = [Type(name) for name in ["i8", "u8", "i16", "u16"]]
FLOATS = [F32, F64]
TYPES = [*NARROW, I32, U32, I64, U64, *FLOATS]


@dataclass(frozen=True)
class Number:
    text: str
    type: Type
    bound: int  # Of an integer's magnitude.

    def __str__(self) -> str:
        return self.text


def number(text: str, type: Type) -> Number:
    return Number(text, type, type.bound)


def promoted(type: Type) -> Type:
    return I32 if type.bits < 32 else type


def common(a: Type, b: Type) -> Type:
    """The usual arithmetic conversions."""
    return max(map(promoted, (a, b)), key=lambda t: (t.is_float, t.bits, not t.is_signed))


def cast(a: Number, type: Type) -> Number:
    return number(f"{type}({assignable(a, type)})", type)


def assignable(a: Number, type: Type) -> Number:
    """A number that converts to `type`, whatever its value."""
    return number(f"whole({a})", I32) if a.type.is_float and not type.is_float else a


def arithmetic(a: Number, operator: str, b: Number) -> Number:
    """Leaves the operands' types mixed unless that could overflow, or divide an integer by 0."""
    type = common(a.type, b.type)
    if operator == "/" and not type.is_float:
        return arithmetic(cast(a, F64), operator, b)
    text = f"({a} {operator} {b})"
    if not type.is_signed:
        return number(text, type)
    bound = a.bound * b.bound if operator == "*" else a.bound + b.bound
    if bound >= type.bound:
        return arithmetic(cast(a, I64 if type == I32 else U64), operator, b)
    return Number(text, type, bound)


def ternary(condition: str, a: Number, b: Number) -> Number:
    type = a.type if a.type == b.type else common(a.type, b.type)
    return number(f"({condition} ? {a} : {b})", type)
