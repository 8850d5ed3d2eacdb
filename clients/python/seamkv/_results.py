"""What calls return."""

from dataclasses import dataclass
from typing import Literal

from . import _wire_pb2 as wire


@dataclass(frozen=True, slots=True)
class Item:
    """One version of a key. Reading key or value raises UnicodeDecodeError if it is not UTF-8."""

    key_bytes: bytes
    value_bytes: bytes
    # The timestamp of this version.
    modified: int
    # The timestamp of the first version since the key was last absent.
    created: int
    # The number of versions since then.
    version: int

    @property
    def key(self) -> str:
        return self.key_bytes.decode()

    @property
    def value(self) -> str:
        return self.value_bytes.decode()


@dataclass(frozen=True, slots=True)
class Found:
    timestamp: int
    # One for each key, in their order, and None if it is absent.
    items: list[Item | None]


@dataclass(frozen=True, slots=True)
class Page:
    timestamp: int
    items: list[Item]


@dataclass(frozen=True, slots=True)
class Written:
    timestamp: int
    # The key existed before the write.
    found: bool
    previous: Item | None


@dataclass(frozen=True, slots=True)
class Added:
    timestamp: int
    total: int


@dataclass(frozen=True, slots=True)
class Result:
    """What an operation returns: the item of a get, the items of a scan, the total of an add with return_total, or a computed key."""

    item: Item | None
    items: list[Item]
    total: int | None
    key: str | None


@dataclass(frozen=True, slots=True)
class Committed:
    timestamp: int
    # The conditions held. If not, the operations after otherwise() ran.
    succeeded: bool
    # An earlier call did the work. It is also False if that may have been a lost attempt of this one.
    replayed: bool
    # One for each operation that ran.
    results: list[Result]


@dataclass(frozen=True, slots=True)
class RequestStatus:
    # A request that is ABSENT may still be on its way, so to settle a payment, repeat it.
    state: Literal["APPLIED", "DECLINED", "ABSENT", "PARTIAL", "UNKNOWN"]
    # When it was applied or declined.
    timestamp: int


@dataclass(frozen=True, slots=True)
class Change:
    """What one write did to one key. If it deleted the key, the item has only its key and modified."""

    item: Item
    deleted: bool
    # What it replaced, with return_previous.
    previous: Item | None
    # It was deleted because it was moved to an archive. A mirror that keeps history should keep it.
    archived: bool = False


@dataclass(frozen=True, slots=True)
class Cursor:
    """Keeps the history of a span from its timestamp on."""

    name: str
    timestamp: int
    position: str
    # When it ends, unless it is advanced.
    expires: int
    # The name in its creator's certificate.
    by: str
    # It has never been advanced, so its reader must begin with a copy at its timestamp.
    new: bool


@dataclass(frozen=True, slots=True)
class Changes:
    # By timestamp, and then by key.
    changes: list[Change]
    # Save this together with your results from all changes so far, and pass it to watch after a restart.
    # It is None if the next batch goes on with the same timestamp, so that a transaction may be half delivered.
    position: str | None
    # The position's timestamp. Every change through it has been delivered, and no later one.
    checkpoint: int | None


def item_of(item: wire.Item) -> Item:
    key, value = item.key_bytes or item.key.encode(), item.value_bytes or item.value.encode()
    return Item(key, value, item.modified, item.created, item.version)


def previous_of(holder: wire.WriteResponse | wire.Change) -> Item | None:
    return item_of(holder.previous) if holder.HasField("previous") else None


def total_of(holder: wire.Result | wire.Error) -> int | None:
    return holder.total if holder.HasField("total") else int(holder.wide_total) if holder.wide_total else None


def result_of(result: wire.Result) -> Result:
    item = item_of(result.item) if result.HasField("item") else None
    return Result(item, [item_of(each) for each in result.items], total_of(result), result.key or None)


def cursor_of(cursor: wire.Cursor) -> Cursor:
    return Cursor(cursor.name, cursor.timestamp, cursor.position, cursor.expires, cursor.by, cursor.new)
