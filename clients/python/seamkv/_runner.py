"""The event loop on which blocking calls run. A process has one, with a thread of its own."""

import asyncio
import os
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class Runner:
    """Does what asyncio.run_coroutine_threadsafe does, but wakes the loop once for all the calls that have gathered."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._starts: deque[Callable[[], None]] = deque()
        self._woken = False
        threading.Thread(target=self._loop.run_forever, name="seamkv", daemon=True).start()

    def wait(self, coroutine: Coroutine[Any, Any, T]) -> T:
        tasks: list[asyncio.Task[T]] = []
        running = threading.Lock()
        running.acquire()

        def start() -> None:
            tasks.append(self._loop.create_task(coroutine))
            tasks[0].add_done_callback(lambda _: running.release())

        self._starts.append(start)
        try:
            if not self._woken:
                self._woken = True
                self._loop.call_soon_threadsafe(self._start_all)
            running.acquire()
        except BaseException:  # such as KeyboardInterrupt
            self._loop.call_soon_threadsafe(self._start_all)
            self._loop.call_soon_threadsafe(lambda: tasks[0].cancel())
            raise
        return tasks[0].result()

    def _start_all(self) -> None:
        self._woken = False  # first, so that a call which finds it set is still taken below
        while self._starts:
            self._starts.popleft()()


# By process, since a fork leaves the thread behind.
_runners: dict[int, Runner] = {}
_creating = threading.Lock()


def wait(coroutine: Coroutine[Any, Any, T]) -> T:
    pid = os.getpid()
    if pid not in _runners:
        with _creating:
            _runners[pid] = _runners.get(pid) or Runner()
    return _runners[pid].wait(coroutine)
