"""Sandboxes as files."""

import base64
import os
import tempfile
from collections.abc import Iterator
from contextlib import closing, suppress

from .connection import Attempts, Connection, Message, new_id
from .errors import failure

_CHUNK = 1 << 20


def export_file(connection: Connection, name: str, generation: int, path: str | os.PathLike[str]) -> int:
    """Replaces the file at once and durably, or not at all. Returns the generation in it."""
    if os.path.lexists(path) and (os.path.islink(path) or not os.path.isfile(path)):
        raise failure("invalid_argument", f"{os.fspath(path)} is not a regular file: name another")
    folder, call = os.path.dirname(os.path.abspath(path)), Attempts()
    descriptor, draft = tempfile.mkstemp(dir=folder, prefix=".stet-export-")
    try:
        with open(descriptor, "wb") as file:

            def attempt() -> int:
                file.seek(0)
                exported = file.truncate()
                with closing(connection.stream("StetService/Export", {"name": name, "generation": generation}, call=call)) as pieces:
                    for piece in pieces:
                        file.write(base64.b64decode(piece["data"]))
                        exported = int(piece["generation"])
                return exported

            result = connection.retry(attempt)
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
    finally:
        with suppress(FileNotFoundError):
            os.remove(draft)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    return result


def import_file(connection: Connection, name: str, path: str | os.PathLike[str]) -> None:
    """Returns once the sandbox in the file runs under that name."""
    first, call = {"name": name, "requestId": new_id()}, Attempts()
    with open(path, "rb") as file:

        def messages() -> Iterator[Message]:
            yield first
            try:
                file.seek(0)
                while data := file.read(_CHUNK):
                    yield {"data": base64.b64encode(data).decode()}
            except OSError as cause:  # It must not pass for a broken connection.
                raise failure("invalid_argument", f"cannot read {os.fspath(path)}: {cause}") from cause

        connection.retry(lambda: [*connection.stream("StetService/Import", messages(), call=call)])
