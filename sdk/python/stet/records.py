"""A tenant's lasting record of what its sandboxes were asked, what became of them, and what they have used."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import datetime

from .connection import Connection, Message, moment


@dataclass(frozen=True)
class FeedRecord:
    """A request, a new state, or the use so far."""

    cursor: int
    time: datetime | None
    # Unlike its name, no other sandbox ever has its `id`.
    id: str
    sandbox_id: str
    kind: str
    state: str
    by: str
    cause: str
    epoch: int
    exit_code: int | None
    metadata: Mapping[str, str]
    memory_bytes: int
    cpus: float
    disk_used_bytes: int
    # These are totals since its creation, and never fall.
    running_seconds: float
    cpu_seconds: float
    memory_mib_seconds: float
    sent_bytes: int
    received_bytes: int
    uploaded_bytes: int
    # Records may be missing before this one.
    after_gap: bool = False
    # As in `SandboxInfo`.
    unsent: bool = False


def _record(r: Message) -> FeedRecord:
    return FeedRecord(
        cursor=int(r["cursor"]),
        time=moment(r["time"]),
        id=r["id"],
        sandbox_id=r["name"],
        kind=r["kind"],
        state=r["state"],
        by=r["by"],
        cause=r.get("cause", ""),
        epoch=int(r.get("epoch", 0)),
        exit_code=r.get("exitCode"),
        unsent=r.get("unsent", False),
        metadata=r.get("labels", {}),
        memory_bytes=int(r.get("memoryBytes", 0)),
        cpus=r.get("cpus", 0),
        disk_used_bytes=int(r.get("diskUsedBytes", 0)),
        running_seconds=r.get("runningSeconds", 0),
        cpu_seconds=r.get("cpuSeconds", 0),
        memory_mib_seconds=r.get("memoryMibSeconds", 0),
        sent_bytes=int(r.get("sentBytes", 0)),
        received_bytes=int(r.get("receivedBytes", 0)),
        uploaded_bytes=int(r.get("uploadedBytes", 0)),
        after_gap=r.get("afterGap", False),
    )


def read_feed(after: int = 0, *, follow: bool = False, connection: Connection | None = None) -> Iterator[FeedRecord]:
    """Gives the tenant's records after a cursor, or after 0 all that are kept. With `follow` it waits for more."""
    connection = connection or Connection()
    while True:
        page = connection.call("FeedService/ReadFeed", {"after": after, "wait": follow})
        yield from map(_record, page.get("records", []))
        if not follow and not page.get("records"):
            return
        after = int(page.get("cursor", 0))
