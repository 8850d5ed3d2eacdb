import copy
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from itertools import takewhile
from typing import Literal

from google.protobuf.internal.containers import RepeatedCompositeFieldContainer

from . import _input as check
from . import _wire_pb2 as wire
from ._errors import invalid
from ._input import Data, Span


@dataclass(frozen=True)
class Is:
    """Compares one property of a key, on the left, with an operand, as in Is(value="open") or Is("<", version=3).

    Values compare as bytes, not as numbers. An absent key fails every comparison of its value, and its other properties are 0.
    """

    relation: Literal["==", "!=", "<", ">"] = "=="
    _: KW_ONLY
    value: Data | None = None
    version: int | None = None
    created: int | None = None
    modified: int | None = None
    exists: bool | None = None


@dataclass(frozen=True)
class CommitTime:
    """The transaction's timestamp."""


@dataclass(frozen=True)
class BalanceOf:
    """A counter after the transaction, which must add to it."""

    key: str


@dataclass(frozen=True)
class SequenceOf:
    """Such a counter's version after the transaction. It orders the entries of one account."""

    key: str


# A piece of a value or a key: text, or a number that the cluster fills in.
Field = str | CommitTime | BalanceOf | SequenceOf


class Transaction:
    """Happens wholly, at one timestamp, or not at all. Conditions and reads see the state just before it."""

    def __init__(self) -> None:
        self._message = wire.Transaction()
        self._in_otherwise = False
        self._first_written = b""

    def __copy__(self) -> "Transaction":
        """A copy shares nothing, or what is added to a payment would be added to its template too."""
        return copy.deepcopy(self)

    @property
    def _branch(self) -> "RepeatedCompositeFieldContainer[wire.Operation]":
        return self._message.otherwise if self._in_otherwise else self._message.operations

    @property
    def _conditions(self) -> "RepeatedCompositeFieldContainer[wire.Condition]":
        if self._in_otherwise:
            raise invalid("a condition comes after otherwise(), whose operations can have none of their own")
        return self._message.conditions

    def when(self, subject: Data | Span, comparison: Is) -> "Transaction":
        """Requires that a key, or every key of a span, passes a comparison."""
        if isinstance(subject, Span):
            condition = wire.Condition(span=_span_of(subject))
        else:
            condition = wire.Condition(key_bytes=check.key(subject))
        getattr(condition, "is").CopyFrom(comparison_of(comparison))
        self._conditions.append(condition)
        return self

    def before(self, timestamp: int) -> "Transaction":
        """Requires that the transaction's own timestamp is earlier than one in Unix nanoseconds."""
        self._conditions.add(commit_time=wire.Period(before=check.integer("the time", timestamp)))
        return self

    def not_before(self, timestamp: int) -> "Transaction":
        """Holds exactly when before does not."""
        self._conditions.add(commit_time=wire.Period(not_before=check.integer("the time", timestamp)))
        return self

    def balanced(self) -> "Transaction":
        """Makes the transaction invalid unless its adds sum to 0, and likewise those after otherwise."""
        self._message.balanced = True
        return self

    def otherwise(self) -> "Transaction":
        """Makes the operations that follow run only if a condition fails. Without any, the transaction is then declined."""
        if self._in_otherwise:
            raise invalid("a transaction has only one otherwise()")
        self._in_otherwise = True
        return self

    def get(self, key: Data) -> "Transaction":
        self._branch.add(get=wire.Operation.Get(key_bytes=check.key(key)))
        return self

    def scan(self, *, prefix: Data | None = None, start: Data | None = None, end: Data | None = None) -> "Transaction":
        self._branch.add(scan=_span_of(Span(prefix=prefix, start=start, end=end)))
        return self

    def put(self, key: Data | Sequence[Field], value: Data | Sequence[Field]) -> "Transaction":
        """A key that is made of fields begins with text, and has a SequenceOf or a CommitTime, padded to 19 digits so that keys sort by it.

        The result has that key. If it exists, the transaction is declined.
        """
        if isinstance(key, (list, tuple)):
            put = wire.Operation.Put(key_fields=[_field_of(field) for field in key])
            near = "".join(field.text for field in takewhile(lambda field: field.HasField("text"), put.key_fields)).encode()
        else:
            near = check.key(key)  # type: ignore[arg-type]
            put = wire.Operation.Put(key_bytes=near)
        if isinstance(value, (list, tuple)):
            put.fields.extend([_field_of(field) for field in value])
        else:
            put.value_bytes = check.data("a value", value)  # type: ignore[arg-type]
        self._branch.add(put=put)
        return self._wrote(near)

    def delete(self, key: Data) -> "Transaction":
        key = check.key(key)
        self._branch.add(delete=wire.Operation.Delete(key_bytes=key))
        return self._wrote(key)

    def delete_span(self, *, prefix: Data | None = None, start: Data | None = None, end: Data | None = None) -> "Transaction":
        span = _span_of(Span(prefix=prefix, start=start, end=end))
        self._branch.add(delete_span=span)
        return self._wrote(span.start_bytes)

    def add(
        self,
        key: Data,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        must_exist: bool = False,
        return_total: bool = False,
        wide: bool = False,
    ) -> "Transaction":
        """Adds to a counter, which is decimal text and 0 if absent. If it would be below min or above max, the transaction is declined.

        wide takes the counter as one of 128 bits. Once it is beyond 64, every add to it needs that.
        """
        key, bits = check.key(key), _bits_of(wide)
        amount, min, max = (
            check.integer("the amount", amount, bits),
            check.optional_integer("min", min, bits),
            check.optional_integer("max", max, bits),
        )
        self._branch.add(
            add=_add_of(key, amount, min, max, check.flag("must_exist", must_exist), check.flag("return_total", return_total), wide)
        )
        return self._wrote(key)

    def transfer(
        self,
        payer: Data,
        payee: Data,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        allow_overdraft: bool = False,
        must_exist: bool = True,
        wide: bool = False,
    ) -> "Transaction":
        """Is two adds. It is declined if the payer would be left below min, which is 0 by default, or the payee above max,
        or if an account is absent."""
        bits, must_exist = _bits_of(wide), check.flag("must_exist", must_exist)
        payer, payee, amount = check.key(payer), check.key(payee), check.integer("the amount", amount, bits)
        min, max = check.optional_integer("min", min, bits), check.optional_integer("max", max, bits)
        if amount < 0:
            raise invalid("the amount is negative: exchange the payer and the payee")
        if payer == payee:
            raise invalid("the payer and the payee are the same key")
        if not check.flag("allow_overdraft", allow_overdraft):
            min = min or 0
        elif min is not None:
            raise invalid("give either min or allow_overdraft")
        self._branch.add(add=_add_of(payer, -amount, min, None, must_exist, False, wide))
        self._branch.add(add=_add_of(payee, amount, None, max, must_exist, False, wide))
        return self._wrote(payer)

    def _wrote(self, key: bytes) -> "Transaction":
        self._first_written = self._first_written or key
        return self


_RELATIONS = {"==": "EQUAL", "!=": "NOT_EQUAL", "<": "LESS", ">": "GREATER"}


def comparison_of(comparison: Is) -> wire.Comparison:
    c = comparison
    if not isinstance(c, Is) or sum(operand is not None for operand in (c.value, c.version, c.created, c.modified, c.exists)) != 1:
        check.refuse("a comparison", "an Is with one of value, version, created, modified and exists", c)
    return wire.Comparison(
        relation=_RELATIONS.get(c.relation) or check.refuse("the relation", '"==", "!=", "<" or ">"', c.relation),
        value_bytes=None if c.value is None else check.data("value", c.value),
        version=check.optional_integer("version", c.version),
        created=check.optional_integer("created", c.created),
        modified=check.optional_integer("modified", c.modified),
        exists=c.exists if c.exists is None else check.flag("exists", c.exists),  # type: ignore[arg-type]
    )


def _bits_of(wide: bool) -> int:
    return 128 if check.flag("wide", wide) else 64


def _add_of(key: bytes, amount: int, min: int | None, max: int | None, must_exist: bool, total: bool, wide: bool) -> wire.Operation.Add:
    if not wide:
        return wire.Operation.Add(key_bytes=key, amount=amount, min=min, max=max, must_exist=must_exist, return_total=total)
    least, most = (None if bound is None else f"{bound:d}" for bound in (min, max))
    numbers = wire.Operation.Wide(amount=f"{amount:d}", min=least, max=most)
    return wire.Operation.Add(key_bytes=key, wide=numbers, must_exist=must_exist, return_total=total)


def _span_of(span: Span) -> wire.Span:
    start, end = check.bounds(span)
    return wire.Span(start_bytes=start, end_bytes=end)


def _field_of(field: Field) -> wire.Operation.Field:
    if isinstance(field, CommitTime):
        return wire.Operation.Field(commit_time=True)
    if isinstance(field, BalanceOf):
        return wire.Operation.Field(balance_of=check.text("a field's key", field.key))
    if isinstance(field, SequenceOf):
        return wire.Operation.Field(sequence_of=check.text("a field's key", field.key))
    return wire.Operation.Field(text=check.text("a field", field))
