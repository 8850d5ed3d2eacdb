"""Client has no logic of its own. It runs an AsyncClient's calls on another thread, and waits for them."""

import os
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator, Sequence
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._async_client import AsyncClient
from ._results import Item, Page
from ._runner import wait

P = ParamSpec("P")
T = TypeVar("T")


async def _awaited(step: Awaitable[T]) -> T:
    return await step


def _blocking(method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate["Client", P], T]:
    @wraps(method)
    def call(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return wait(method(self._client, *args, **kwargs))

    return call


def _iterating(
    method: Callable[Concatenate[AsyncClient, P], AsyncGenerator[T, None]]
) -> Callable[Concatenate["Client", P], Generator[T, None, None]]:
    @wraps(method)
    def iterate(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> Generator[T, None, None]:
        source = method(self._client, *args, **kwargs)  # its loop closes it, once it is dropped
        while (element := wait(_awaited(anext(source, None)))) is not None:
            yield element

    return iterate


def _items_of(pages: Callable[P, Generator[Page, None, None]]) -> Callable[P, Generator[Item, None, None]]:
    """Goes to the loop for each page, and not for each item."""

    @wraps(pages, assigned=["__doc__"])
    def scan(*args: P.args, **kwargs: P.kwargs) -> Generator[Item, None, None]:
        for page in pages(*args, **kwargs):
            yield from page.items

    return scan


class Client:
    """Is an AsyncClient whose calls block. Share it among all of a program's threads, so that their transactions go in batches."""

    def __init__(
        self, endpoints: Sequence[str], *, certs: str | os.PathLike[str] | None = None, insecure: bool = False, timeout: float = 15
    ) -> None:
        self._client = AsyncClient(endpoints, certs=certs, insecure=insecure, timeout=timeout)

    get = _blocking(AsyncClient.get)
    get_many = _blocking(AsyncClient.get_many)
    pages = _iterating(AsyncClient.pages)
    scan = _items_of(pages)
    put = _blocking(AsyncClient.put)
    delete = _blocking(AsyncClient.delete)
    add = _blocking(AsyncClient.add)
    transfer = _blocking(AsyncClient.transfer)
    commit = _blocking(AsyncClient.commit)
    transaction_status = _blocking(AsyncClient.transaction_status)
    request_status = _blocking(AsyncClient.request_status)
    watch = _iterating(AsyncClient.watch)
    create_cursor = _blocking(AsyncClient.create_cursor)
    advance_cursor = _blocking(AsyncClient.advance_cursor)
    list_cursors = _blocking(AsyncClient.list_cursors)
    drop_cursor = _blocking(AsyncClient.drop_cursor)
    now = _blocking(AsyncClient.now)
    close = _blocking(AsyncClient.close)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
