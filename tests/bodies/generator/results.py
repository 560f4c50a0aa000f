"""Reads what the programs record, and compares it."""

import io
from dataclasses import dataclass

import numpy as np

from .case import Case


@dataclass(frozen=True)
class Record:
    label: str
    type: str  # "text", or NumPy's name.
    data: bytes


def records_by_case(output: bytes) -> dict[str, list[Record]]:
    cases: dict[str, list[Record]] = {}
    records: list[Record] = []
    stream = io.BytesIO(output)
    while line := stream.readline():
        type, size, label = line.decode().split()
        record = Record(label, type, stream.read(int(size)))
        if label == "case":
            records = cases[record.data.decode()] = []
        else:
            records.append(record)
    return cases


def difference(expected: Record, got: Record) -> str | None:
    if "error" in (expected.label, got.label):
        wanted, said = (r.data.decode() if r.label == "error" else "" for r in (expected, got))
        if bool(wanted) == bool(said) and all(part in said for part in wanted.split("\n")):
            return None
        return f"expected the error {wanted!r}, got {said!r}"
    if (expected.label, expected.type, len(expected.data)) != (got.label, got.type, len(got.data)):
        return f"expected {expected.label} of type {expected.type}, got {got.label} of {got.type}"
    if expected.data == got.data:
        return None
    a, b = (np.frombuffer(record.data, record.type) for record in (expected, got))
    word = f"u{a.itemsize}"
    wrong = np.flatnonzero((a.view(word) != b.view(word)) & ~(np.isnan(a) & np.isnan(b)))
    if wrong.size == 0:
        return None
    return (
        f"{got.label} is wrong in {wrong.size} of {a.size} elements; at position {wrong[0]}, "
        f"expected {a[wrong[0]]!r}, got {b[wrong[0]]!r}"
    )


def is_refusal(case: Case, got: Record) -> bool:
    return case.may_be_refused and got.label == "error" and bool(got.data)


def verdict(case: Case, expected: list[Record], got: list[Record]) -> str:
    """Returns "right", "refused", or what is wrong."""
    for wanted, record in zip(expected, got):
        if found := difference(wanted, record):
            return "refused" if is_refusal(case, record) else found
    return "right" if len(expected) == len(got) else "the program ended early"
