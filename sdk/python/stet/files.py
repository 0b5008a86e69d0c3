"""Files inside a sandbox."""

from __future__ import annotations

import builtins
import io
import itertools
import posixpath
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from gzip import GzipFile
from typing import IO, Literal, overload
from urllib.parse import urlencode

from .commands import pairs
from .connection import Attempts, Connection, Message, new_id
from .entries import Data, EntryInfo, FileType, WriteEntry, WriteInfo, entry
from .errors import FileNotFoundException, NotFoundException, SandboxException, failure
from .watch import WatchHandle

_BYTES = "application/octet-stream"
_PIECE = 1 << 16
# An upload that must be copied first stays in memory up to this size.
_IN_MEMORY = 16 << 20
_WRITES_AT_ONCE = 8
_ANY_DEPTH = 4096


def _pieces(source: IO[bytes] | GzipFile, opened: ExitStack) -> Iterator[bytes]:
    """Gives empty pieces after the file's end, so it ends only if it has failed."""
    with opened:  # It turns a break into the right exception.
        while piece := source.read(_PIECE):
            yield piece
    yield from itertools.repeat(b"")


class FileStream:
    """The pieces of a file. A loop goes on where the last one stopped. A failover in the middle raises "unavailable"."""

    def __init__(self, source: IO[bytes] | GzipFile, opened: ExitStack) -> None:
        self._pieces, self._opened, self._closed = _pieces(source, opened), opened, False

    def __iter__(self) -> Iterator[bytes]:
        return self

    def __next__(self) -> bytes:
        piece = None if self._closed else next(self._pieces, None)
        if piece is None or self._closed:  # Another thread may have closed it meanwhile.
            raise failure("canceled", "the stream was closed, or has failed: read the file again")
        if not piece:
            raise StopIteration
        return piece

    def close(self) -> None:
        """Leaves the rest unread."""
        self._closed = True
        self._opened.__exit__(GeneratorExit, GeneratorExit(), None)

    def __enter__(self) -> FileStream:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Filesystem:
    """The files of one sandbox. Relative paths start in its working directory."""

    def __init__(self, connection: Connection, name: str, durable: bool) -> None:
        self._connection, self._name, self._durable = connection, name, durable
        self._starts: dict[str, str] = {}

    @contextmanager
    def _about_a_file(self) -> Iterator[None]:
        try:
            yield
        except NotFoundException as error:
            if str(error).endswith("no such file or directory"):
                raise FileNotFoundException(error.code, str(error)) from None
            raise

    def _call(self, method: str, path: str, **fields: object) -> Message:
        request = {"name": self._name, "path": path, "requestId": new_id(), "durable": self._durable, **fields}
        with self._about_a_file():
            return self._connection.call(f"FileService/{method}", request)

    def _content(self, path: str, gzip: bool) -> str:
        query = {"name": self._name, "path": path, "request_id": new_id(), "durable": str(self._durable).lower()}
        return "/stet.v1.FileService/Content?" + urlencode(query) + ("&encoding=gzip" if gzip else "")

    def _absolute(self, path: str) -> str:
        if path.startswith("/"):
            return path
        start, rest = ("~", path[2:]) if path.startswith("~/") else (".", path)
        if start not in self._starts:
            self._starts[start] = self.get_info(start).path
        return posixpath.join(self._starts[start], *(part for part in rest.split("/") if part not in ("", ".")))

    def _open(self, path: str, gzip: bool, call: Attempts) -> FileStream:
        opened = ExitStack()
        reply = opened.enter_context(self._connection.request("GET", self._content(path, gzip), None, _BYTES, call=call))
        return FileStream(GzipFile(fileobj=reply) if gzip else reply, opened)

    @overload
    def read(self, path: str, format: Literal["text"] = "text", *, gzip: bool = False) -> str: ...

    @overload
    def read(self, path: str, format: Literal["bytes"], *, gzip: bool = False) -> bytes: ...

    @overload
    def read(self, path: str, format: Literal["stream"], *, gzip: bool = False) -> FileStream: ...

    def read(self, path: str, format: Literal["text", "bytes", "stream"] = "text", *, gzip: bool = False) -> str | bytes | FileStream:
        """Returns a file's contents. With `gzip` they travel compressed."""
        if format not in ("text", "bytes", "stream"):
            raise failure("invalid_argument", f"invalid format {format!r}: give text, bytes or stream")
        call = Attempts(self._name)
        with self._about_a_file():
            if format == "stream":
                return self._connection.retry(lambda: self._open(path, gzip, call))
            data = self._connection.retry(lambda: b"".join(self._open(path, gzip, call)))
        return data if format == "bytes" else data.decode()

    def write(self, path: str, data: Data, *, metadata: Mapping[str, str] | None = None, gzip: bool = False, use_octet_stream: bool = True) -> WriteInfo:
        """Replaces a file at once, and makes the directories above it. With `gzip` the contents travel compressed."""
        if not use_octet_stream:
            raise failure("invalid_argument", "contents always travel as an octet stream: leave use_octet_stream out")
        url = self._content(path, gzip) + "".join("&" + urlencode({"metadata": pair}) for pair in pairs("metadata", metadata))
        with _repeatable(data, gzip) as source:
            start, call = source.tell(), Attempts(self._name)

            def attempt() -> None:
                source.seek(start)
                with self._connection.request("PUT", url, source, _BYTES, call=call):
                    pass

            self._connection.retry(attempt)
        return WriteInfo(posixpath.basename(path), self._absolute(path), FileType.FILE, dict(metadata) if metadata else None)

    def write_files(self, files: Iterable[WriteEntry], *, metadata: Mapping[str, str] | None = None, gzip: bool = False) -> builtins.list[WriteInfo]:
        """Writes several files side by side. Of those with one path, the last stands."""
        files = [*files]
        last = {self._absolute(file["path"]): file for file in files}
        with ThreadPoolExecutor(_WRITES_AT_ONCE) as pool:
            infos = pool.map(lambda file: self.write(file["path"], file["data"], metadata=metadata, gzip=gzip), last.values())
            written = {info.path: info for info in infos}
        return [written[self._absolute(file["path"])] for file in files]

    def list(self, path: str = ".", depth: int | None = 1) -> Sequence[EntryInfo]:
        """Describes what is in a directory, down to a depth."""
        if depth is not None and depth < 1:
            raise failure("invalid_argument", "depth should be at least 1")
        return [entry(file) for file in self._call("ListFiles", path, depth=depth or 1).get("files", [])]

    def get_info(self, path: str) -> EntryInfo:
        """Describes a file, or a link itself."""
        return entry(self._call("StatFile", path))

    def exists(self, path: str) -> bool:
        """Tells whether there is a file or directory. A missing sandbox is an error."""
        try:
            self.get_info(path)
        except FileNotFoundException:
            return False
        return True

    def make_dir(self, path: str) -> bool:
        """Makes a directory and those above it, and tells whether it was missing."""
        missing = not self.exists(path)
        self._call("MakeDirectory", path)
        return missing

    def rename(self, old_path: str, new_path: str) -> EntryInfo:
        """Moves a file or directory, and describes it."""
        self._call("RenameFile", old_path, to=new_path)
        return self.get_info(new_path)

    def remove(self, path: str) -> None:
        """Removes a file, or a directory with all in it, if there is one."""
        try:
            self._call("RemoveFile", path)
        except FileNotFoundException:
            pass

    def watch_dir(self, path: str, *, recursive: bool = False, include_entry: bool = False, allow_network_mounts: bool = False) -> WatchHandle:
        """Watches a directory from now on. It may lie on any file system, whatever `allow_network_mounts` says."""
        root = self.get_info(path).path
        return WatchHandle(root, lambda: self._look(root, _ANY_DEPTH if recursive else 1), include_entry)

    def _look(self, root: str, depth: int) -> Sequence[EntryInfo]:
        try:
            return self.list(root, depth)
        except SandboxException as error:
            if "not a directory" in str(error):
                raise failure("invalid_argument", f"{root} is not a directory: watch the one that holds it") from None
            raise


@contextmanager
def _repeatable(data: Data, gzip: bool) -> Iterator[IO[bytes]]:
    """Gives the body of an upload, which a repetition can read again."""
    if isinstance(data, io.TextIOBase):
        data = data.read()
    if isinstance(data, str):
        data = data.encode()
    source = io.BytesIO(data) if isinstance(data, (bytes, bytearray)) else data
    if source.seekable() and not gzip:
        yield source
        return
    with tempfile.SpooledTemporaryFile(_IN_MEMORY) as copy:
        if gzip:
            with GzipFile(fileobj=copy, mode="wb", compresslevel=1) as packer:
                shutil.copyfileobj(source, packer)
        else:
            shutil.copyfileobj(source, copy)
        copy.seek(0)
        yield copy
