"""Files inside a sandbox."""

from __future__ import annotations

import io
import posixpath
from collections.abc import Sequence
from dataclasses import dataclass
from typing import IO, Literal, overload
from urllib.parse import urlencode

from .connection import Connection, Message, new_id
from .errors import NotFoundException, failure

_BYTES = "application/octet-stream"


@dataclass(frozen=True)
class EntryInfo:
    """A file. Its type is "file", "dir", "link" or "other"."""

    name: str
    path: str
    type: str
    size: int
    mode: int


def _entry(file: Message, path: str) -> EntryInfo:
    return EntryInfo(file["name"], path, file["type"], int(file.get("size", 0)), file.get("mode", 0))


class Filesystem:
    """The files of one sandbox. Relative paths start in its working directory."""

    def __init__(self, connection: Connection, name: str, durable: bool) -> None:
        self._connection, self._name, self._durable = connection, name, durable

    def _call(self, method: str, path: str, to: str = "") -> Message:
        request = {"name": self._name, "path": path, "to": to, "requestId": new_id(), "durable": self._durable}
        return self._connection.call(f"FileService/{method}", request)

    def _content(self, path: str) -> str:
        query = {"name": self._name, "path": path, "request_id": new_id(), "durable": str(self._durable).lower()}
        return "/stet.v1.FileService/Content?" + urlencode(query)

    @overload
    def read(self, path: str, format: Literal["text"] = "text") -> str: ...

    @overload
    def read(self, path: str, format: Literal["bytes"]) -> bytes: ...

    def read(self, path: str, format: Literal["text", "bytes"] = "text") -> str | bytes:
        """Returns a file's contents."""
        if format not in ("text", "bytes"):
            raise failure("invalid_argument", f"invalid format {format!r}: give text or bytes")

        def attempt() -> bytes:
            with self._connection.request("GET", self._content(path), None, _BYTES) as reply:
                return reply.read()

        data = self._connection.retry(attempt)
        return data if format == "bytes" else data.decode()

    def write(self, path: str, data: str | bytes | IO[bytes] | io.TextIOBase) -> None:
        """Replaces a file at once, and makes the directories above it."""
        if isinstance(data, io.TextIOBase):
            data = data.read()
        if isinstance(data, str):
            data = data.encode()
        source = io.BytesIO(data) if isinstance(data, bytes) else data if data.seekable() else io.BytesIO(data.read())
        url, start = self._content(path), source.tell()

        def attempt() -> None:
            source.seek(start)
            with self._connection.request("PUT", url, source, _BYTES):
                pass

        self._connection.retry(attempt)

    def list(self, path: str = ".") -> Sequence[EntryInfo]:
        """Describes what is in a directory."""
        return [_entry(file, posixpath.join(path, file["name"])) for file in self._call("ListFiles", path).get("files", [])]

    def get_info(self, path: str) -> EntryInfo:
        """Describes a file, or a link itself."""
        return _entry(self._call("StatFile", path), path)

    def exists(self, path: str) -> bool:
        """Tells whether there is a file or directory. A missing sandbox is an error."""
        try:
            self.get_info(path)
        except NotFoundException:
            self._connection.call("StetService/Inspect", {"name": self._name})
            return False
        return True

    def make_dir(self, path: str) -> None:
        """Makes a directory and those above it, unless they exist."""
        self._call("MakeDirectory", path)

    def rename(self, old_path: str, new_path: str) -> None:
        """Moves a file or directory."""
        self._call("RenameFile", old_path, new_path)

    def remove(self, path: str) -> None:
        """Removes a file, or a directory with all in it."""
        self._call("RemoveFile", path)
