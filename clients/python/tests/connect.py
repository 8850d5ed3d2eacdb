import asyncio
import os
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from seamkv import AsyncClient, Client

C = TypeVar("C", Client, AsyncClient)


def connect(kind: type[C], **config: Any) -> C:
    """Connects to the cluster that the environment names."""
    return kind(os.environ["SEAM_ENDPOINTS"].split(","), **{"certs": os.environ["SEAM_CERTS"], "timeout": 60, **config})


class Blocking:
    """Passes a Client off as an AsyncClient whose calls never yield."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def __getattr__(self, name: str) -> Any:
        async def call(*args: Any, **kwargs: Any) -> Any:
            return getattr(self._client, name)(*args, **kwargs)

        return call


def run_workers(mode: str, count: int, work: Callable[[Any], Coroutine[Any, Any, None]]) -> None:
    """Runs work so many times at once, as "tasks" that share an AsyncClient or as "threads" that share a Client."""

    async def tasks() -> None:
        async with connect(AsyncClient) as seam:
            await asyncio.gather(*(work(seam) for _ in range(count)))

    if mode == "tasks":
        return asyncio.run(tasks())
    with connect(Client) as seam, ThreadPoolExecutor(count) as pool:
        list(pool.map(lambda _: next(work(Blocking(seam)).__await__(), None), range(count)))
