"""Changes in a directory."""

from __future__ import annotations

import posixpath
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from enum import Enum

from .entries import EntryInfo, FileType
from .errors import failure


class FilesystemEventType(str, Enum):
    """What has happened to a file."""

    CREATE = "create"
    WRITE = "write"
    CHMOD = "chmod"
    RENAME = "rename"
    REMOVE = "remove"


@dataclass(frozen=True)
class FilesystemEvent:
    """A change to the file at `name`, which starts in the watched directory."""

    name: str
    type: FilesystemEventType
    entry: EntryInfo | None = None


class WatchHandle:
    """Compares listings, so it outlives moves and sees what a failover undoes. It misses a change that leaves no trace by the next look."""

    def __init__(self, root: str, look: Callable[[], Sequence[EntryInfo]], include_entry: bool) -> None:
        self._root, self._look, self._include_entry, self._stopped = root, look, include_entry, False
        self._last = self._files()

    def _files(self) -> dict[str, EntryInfo]:
        return {posixpath.relpath(file.path, self._root): file for file in self._look()}

    def get_new_events(self) -> list[FilesystemEvent]:
        """Returns the changes since the last call: first the names that are gone, then the others in order."""
        if self._stopped:
            raise failure("failed_precondition", "the watch has been stopped: call watch_dir again")
        before, self._last = self._last, self._files()
        # An inode's number alone proves nothing: a new file may get that of a removed one.
        arrived = {_identity(file) for name, file in self._last.items() if name not in before or before[name].inode != file.inode}
        events = [
            FilesystemEvent(name, FilesystemEventType.RENAME if _identity(file) in arrived else FilesystemEventType.REMOVE)
            for name, file in before.items()
            if name not in self._last
        ]
        for name, file in self._last.items():
            events += [FilesystemEvent(name, kind, file if self._include_entry else None) for kind in _changes(before.get(name), file)]
        return events

    def stop(self) -> None:
        """Ends the watch."""
        self._stopped = True


def _identity(file: EntryInfo) -> object:
    return file.inode, file.type, file.size, file.modified_time


def _changes(old: EntryInfo | None, new: EntryInfo) -> Iterator[FilesystemEventType]:
    if old is None or old.type != new.type:
        yield FilesystemEventType.CREATE
        if new.type == FileType.FILE and new.size > 0:
            yield FilesystemEventType.WRITE
        return
    if new.type != FileType.DIR and (old.inode, old.size, old.modified_time) != (new.inode, new.size, new.modified_time):
        yield FilesystemEventType.WRITE
    if (old.mode, old.owner, old.group) != (new.mode, new.owner, new.group):
        yield FilesystemEventType.CHMOD
