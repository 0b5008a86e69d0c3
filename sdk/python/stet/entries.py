"""What is known of files."""

from __future__ import annotations

import io
import stat
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from enum import Enum
from typing import IO, TypedDict

from .connection import Message, moment

Data = str | bytes | bytearray | IO[bytes] | io.TextIOBase


class FileType(str, Enum):
    """What a file is. Each equals its text."""

    FILE = "file"
    DIR = "dir"
    LINK = "link"
    OTHER = "other"

    def __str__(self) -> str:
        return str(self.value)

    def __repr__(self) -> str:
        return repr(self.value)


class WriteEntry(TypedDict):
    """One file for `write_files`."""

    path: str
    data: Data


@dataclass(frozen=True)
class WriteInfo:
    """A file that has been written. Its path is absolute."""

    name: str
    path: str
    type: FileType
    metadata: Mapping[str, str] | None


@dataclass(frozen=True)
class EntryInfo(WriteInfo):
    """A file, or a link itself. Only `get_info` and `rename` tell where a link leads."""

    size: int
    mode: int
    owner: str
    group: str
    modified_time: datetime | None
    inode: int
    symlink_target: str | None

    @property
    def permissions(self) -> str:
        """The mode as `ls -l` shows it."""
        kinds = {FileType.FILE: stat.S_IFREG, FileType.DIR: stat.S_IFDIR, FileType.LINK: stat.S_IFLNK}
        return stat.filemode(kinds.get(self.type, 0) | self.mode)


def entry(file: Message) -> EntryInfo:
    """Reads the API's description of a file."""
    return EntryInfo(
        file["name"],
        file.get("path", ""),
        FileType(file["type"]),
        file.get("metadata"),
        int(file.get("size", 0)),
        file.get("mode", 0),
        file.get("owner", ""),
        file.get("group", ""),
        moment(file.get("modified")),
        int(file.get("inode", 0)),
        file.get("target"),
    )
