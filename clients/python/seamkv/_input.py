"""Checks what callers pass, since annotations do not, and some versions of protobuf would convert it."""

import reprlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn, TypeVar

from ._errors import invalid

T = TypeVar("T")

# A key or a value: text, which is stored as UTF-8, or bytes.
Data = str | bytes


@dataclass(frozen=True, kw_only=True)
class Span:
    """The keys that begin with prefix, or those from start up to but not including end."""

    prefix: Data | None = None
    start: Data | None = None
    end: Data | None = None


def refuse(name: str, expected: str, value: object) -> NoReturn:
    shown = f"a number of {value.bit_length()} bits" if isinstance(value, int) and value.bit_length() > 128 else reprlib.repr(value)
    raise invalid(f"{name} must be {expected}, and is {shown}") from None


def data(name: str, value: Data) -> bytes:
    if isinstance(value, (bytes, bytearray, memoryview)):
        return bytes(value)
    if not isinstance(value, str):
        refuse(name, "a str or bytes", value)
    try:
        return value.encode()
    except UnicodeEncodeError:
        refuse(name, "text without a lone surrogate", value)


def text(name: str, value: str) -> str:
    return data(name, value).decode() if isinstance(value, str) else refuse(name, "a str", value)


def key(value: Data) -> bytes:
    return data("a key", value) or refuse("a key", "at least one byte", value)


def integer(name: str, value: int, bits: int = 64) -> int:
    if not isinstance(value, int) or isinstance(value, bool):
        refuse(name, "an int", value)
    return value if value >> (bits - 1) in (0, -1) else refuse(name, f"from -(2**{bits - 1}) to 2**{bits - 1} - 1", value)


def optional_integer(name: str, value: int | None, bits: int = 64) -> int | None:
    return None if value is None else integer(name, value, bits)


def flag(name: str, value: bool) -> bool:
    return value if isinstance(value, bool) else refuse(name, "True or False", value)


def sequence(name: str, value: Sequence[T]) -> Sequence[T]:
    """A str is a sequence too, of what would pass for keys."""
    return value if isinstance(value, Sequence) and not isinstance(value, (str, bytes)) else refuse(name, "a list", value)


def duration(name: str, value: float) -> float:
    valid = isinstance(value, (int, float)) and not isinstance(value, bool) and 0 < value < 2**31
    return value if valid else refuse(name, "a positive number of seconds", value)


def bounds(span: Span) -> tuple[bytes, bytes]:
    """Returns a span's start and end. An empty one is open."""
    if span.prefix is None:
        return b"" if span.start is None else data("start", span.start), b"" if span.end is None else data("end", span.end)
    if span.start is not None or span.end is not None:
        raise invalid("a span has either a prefix, or a start and an end")
    start = data("prefix", span.prefix)
    stem = start.rstrip(b"\xff")
    return start, stem and stem[:-1] + bytes([stem[-1] + 1])
