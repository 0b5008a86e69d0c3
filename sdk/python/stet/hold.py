"""Keeps a command for a caller who is slow to read it."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from .connection import Cancellation
from .errors import SandboxException

_LOOK, _STALL = 0.25, 1.0


class Hold:
    """Keeps making a call until `close`, once handlers have taken about a second in all.

    Their caller may then be far behind, and so be slow to learn that it has to attach again.
    """

    def __init__(self, call: Callable[[], object]) -> None:
        self._call, self._busy, self._closed, self._cancellation = call, False, threading.Event(), Cancellation()
        self._thread = threading.Thread(target=self._watch, daemon=True)

    @contextmanager
    def handling(self) -> Iterator[None]:
        """Counts the time of its block."""
        if self._thread.ident is None:
            self._thread.start()
        self._busy = True
        try:
            yield
        finally:
            self._busy = False

    def close(self) -> None:
        """Ends the call."""
        self._closed.set()
        self._cancellation.cancel()

    def _watch(self) -> None:
        spent = 0.0
        while not self._closed.wait(_LOOK):
            if (spent := spent + _LOOK * self._busy) >= _STALL:
                with suppress(SandboxException):  # The caller learns of a failure by itself.
                    self._cancellation.run(self._call)
                self._closed.wait(_STALL)
