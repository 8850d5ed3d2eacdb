"""The client of Seam, a replicated key-value store."""

from ._async_client import AsyncClient
from ._client import Client
from ._errors import DeclinedError, InvalidError, OutcomeUnknownError, SeamError, UnavailableError
from ._hold import Hold
from ._input import Data, Span
from ._results import Added, Change, Changes, Committed, Cursor, Found, Item, Page, RequestStatus, Result, Written
from ._transaction import BalanceOf, CommitTime, Field, Is, SequenceOf, Transaction

__all__ = [
    "Added",
    "AsyncClient",
    "BalanceOf",
    "Change",
    "Changes",
    "Client",
    "CommitTime",
    "Committed",
    "Cursor",
    "Data",
    "DeclinedError",
    "Field",
    "Found",
    "Hold",
    "InvalidError",
    "Is",
    "Item",
    "OutcomeUnknownError",
    "Page",
    "RequestStatus",
    "Result",
    "SeamError",
    "SequenceOf",
    "Span",
    "Transaction",
    "UnavailableError",
    "Written",
]
