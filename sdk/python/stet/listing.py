"""Descriptions and lists of sandboxes."""

from __future__ import annotations

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from enum import Enum

from .connection import Connection, Message, moment


class SandboxState(str, Enum):
    """The states that a query can ask for. A sandbox on its way to another host is running."""

    RUNNING = "running"
    PAUSED = "suspended"


@dataclass(frozen=True)
class SandboxInfo:
    """A sandbox at one moment. The state of a paused one is "suspended"."""

    sandbox_id: str
    state: str
    epoch: int
    # None if neither its worker nor the store has answered.
    generation: int | None
    urls: Mapping[int, str]
    origins: Mapping[int, str]
    metadata: Mapping[str, str]
    started_at: datetime | None
    # When it is killed, if it has a timeout.
    end_at: datetime | None
    # That of its program, once that has exited.
    exit_code: int | None = None
    # It has exited, and the last bytes of connections that it had closed may not have arrived.
    unsent: bool = False

    @property
    def running(self) -> bool:
        """Whether it runs, or is on its way to another host."""
        return self.state not in ("suspended", "exited", "removing")


def info(actor: Message) -> SandboxInfo:
    """Reads the API's description of an actor."""
    urls, origins = ({int(port): url for port, url in actor.get(kind, {}).items()} for kind in ("urls", "origins"))
    generation = None if actor.get("generationUnknown") else int(actor.get("generation", 0))
    epoch, labels = int(actor.get("epoch", 0)), actor.get("spec", {}).get("labels", {})
    # One that is unreachable on no worker has ended. Only its exit code is not known.
    state = "exited" if actor["state"] == "unreachable" and not actor.get("node") else actor["state"]
    created, expires = moment(actor.get("created")), moment(actor.get("expires"))
    return SandboxInfo(actor["name"], state, epoch, generation, urls, origins, labels, created, expires, actor.get("exitCode"), actor.get("unsent", False))


@dataclass(frozen=True)
class SandboxQuery:
    """Asks for the sandboxes that have all of `metadata`, and one of the states."""

    metadata: Mapping[str, str] | None = None
    state: Sequence[SandboxState] | None = None


class SandboxPaginator:
    """Gives sandboxes one by one as an iterator, or a page at a time."""

    def __init__(self, connection: Connection, query: SandboxQuery, limit: int) -> None:
        self._connection, self._states = connection, query.state
        self._request: Message = {"labels": dict(query.metadata or {}), "pageSize": limit}
        self._unread: deque[SandboxInfo] = deque()
        self.has_next = True

    def next_items(self) -> list[SandboxInfo]:
        """Returns the next page, which is empty only if it is the last."""
        found: list[SandboxInfo] = []
        while self.has_next and not found:
            page = self._connection.call("StetService/List", self._request)
            self._request["pageToken"], self.has_next = page.get("nextPageToken"), "nextPageToken" in page
            found = [s for s in map(info, page.get("actors", [])) if not self._states or ("running" if s.running else s.state) in self._states]
        return found

    def __iter__(self) -> SandboxPaginator:
        return self

    def __next__(self) -> SandboxInfo:
        if not self._unread:
            self._unread.extend(self.next_items())
        if not self._unread:
            raise StopIteration
        return self._unread.popleft()
