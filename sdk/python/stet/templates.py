"""Templates, which are built from Dockerfiles."""

import base64
import hashlib
import os
import stat
import tarfile
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import IO

from .commands import pairs
from .connection import Attempts, Connection, Message, moment, new_id
from .errors import NotFoundException, SandboxException, failure
from .ignore import Ignore, Matches

_CHUNK = 1 << 20


@dataclass(frozen=True)
class TemplateInfo:
    """What one tag names. Give `reference` to `Sandbox.create`."""

    name: str
    tag: str
    image: str
    size_bytes: int
    created_at: datetime | None

    @property
    def reference(self) -> str:
        """NAME:TAG."""
        return f"{self.name}:{self.tag}"


def _info(t: Message) -> TemplateInfo:
    return TemplateInfo(t["template"], t["tag"], t["image"], int(t.get("sizeBytes", 0)), moment(t.get("created")))


def _entries(top: Path, below: str, ignore: Ignore, above: Matches) -> Iterator[str]:
    """Yields the names that a build can copy, and those of the directories above them."""
    for base in sorted(os.listdir(top / below)):
        name = below + base
        hidden, matches = ignore.judge(name, above)
        if hidden and not ignore.may_show_under(name):
            continue
        if stat.S_ISDIR((top / name).lstat().st_mode):
            yield name
            yield from _entries(top, name + "/", ignore, matches)
        elif not hidden:
            yield name


def _pack(directory: Path, dockerignore: bytes, file: IO[bytes]) -> str:
    """Writes a directory as a tar archive, and returns the digest of that."""
    with tarfile.open(fileobj=file, mode="w", format=tarfile.GNU_FORMAT) as archive:
        for name in _entries(directory, "", Ignore(dockerignore), frozenset()):
            archive.add(directory / name, name, recursive=False)
    digest = hashlib.sha256()
    file.seek(0)
    while data := file.read(_CHUNK):
        digest.update(data)
    return digest.hexdigest()


def _upload(connection: Connection, directory: Path, dockerignore: bytes) -> str:
    with tempfile.TemporaryFile() as file:
        digest, call = _pack(directory, dockerignore, file), Attempts()

        def messages() -> Iterator[Message]:
            yield {"digest": digest}
            file.seek(0)
            while data := file.read(_CHUNK):
                yield {"data": base64.b64encode(data).decode()}

        try:
            connection.call("TemplateService/GetBuildFiles", {"digest": digest})
        except NotFoundException:
            connection.retry(lambda: [*connection.stream("TemplateService/UploadBuildFiles", messages(), call=call)])
    return digest


def _follow(connection: Connection, build: str, on_log: Callable[[str], object]) -> TemplateInfo:
    read = 0
    while True:
        answer = connection.call("TemplateService/GetBuild", {"id": build, "logOffset": read, "wait": True})
        lines = answer.get("log", [])
        read += len(lines)
        for line in lines:
            on_log(line.get("text", ""))
        if not lines and answer["state"] == "ready":
            return _info(answer["template"])
        if not lines and answer["state"] == "error":
            raise failure("failed_precondition", answer["error"])


class Template:
    """The calls on a tenant's templates. A reference is NAME or NAME:TAG."""

    @staticmethod
    def build(
        reference: str,
        directory: str | os.PathLike[str] = ".",
        *,
        dockerfile: str | os.PathLike[str] | None = None,
        args: Mapping[str, str] | None = None,
        target: str = "",
        no_cache: bool = False,
        start: str = "",
        ready: str = "",
        warm: bool = False,
        memory_mb: int = 0,
        disk_mb: int = 0,
        cpus: float = 0,
        outbound: Sequence[str] | None = None,
        on_log: Callable[[str], object] | None = None,
        connection: Connection | None = None,
    ) -> TemplateInfo:
        """Builds a Dockerfile, by default the directory's. FROM names a template, a public image or the id of a stored one.

        Each new sandbox runs the shell command `start` in the background, and is given out once `ready` succeeds.
        With `warm` it begins with those processes instead, and the random numbers that they have drawn.
        An exception in `on_log`, or an interrupt, cancels the build.
        """
        if isinstance(outbound, str):
            raise failure("invalid_argument", "outbound is a list of host names, addresses and ranges: give [] for none")
        connection, top = connection or Connection(), Path(directory)
        recipe = Path(dockerfile or top / "Dockerfile")
        text = recipe.read_bytes()
        ignore = next((path.read_bytes() for path in (Path(f"{recipe}.dockerignore"), top / ".dockerignore") if path.exists()), b"")
        request = {
            "requestId": new_id(),
            "template": reference,
            "dockerfile": base64.b64encode(text).decode(),
            "dockerignore": base64.b64encode(ignore).decode(),
            "args": pairs("args", args),
            "target": target,
            "noCache": no_cache,
            "start": start,
            "ready": ready,
            "warm": warm,
            "memoryBytes": memory_mb << 20,
            "diskBytes": disk_mb << 20,
            "cpus": cpus,
            "outbound": None if outbound is None else {"allow": [*outbound]},
            "files": _upload(connection, top, ignore),
        }
        build = connection.call("TemplateService/StartBuild", request)["id"]
        try:
            return _follow(connection, build, on_log or (lambda _: None))
        except BaseException:
            with suppress(SandboxException):
                connection.call("TemplateService/CancelBuild", {"id": build}, timeout=10)
            raise

    @staticmethod
    def exists(reference: str, *, connection: Connection | None = None) -> bool:
        """Tells whether a sandbox can start from it."""
        try:
            return bool((connection or Connection()).call("TemplateService/GetTemplate", {"template": reference}))
        except NotFoundException:
            return False

    @staticmethod
    def list(*, connection: Connection | None = None) -> Sequence[TemplateInfo]:
        """Describes each tag of each template."""
        return [_info(t) for t in (connection or Connection()).call("TemplateService/ListTemplates", {}).get("templates", [])]

    @staticmethod
    def delete(reference: str, *, connection: Connection | None = None) -> bool:
        """Removes a tag, or all tags of a bare name, and tells whether there was any."""
        try:
            (connection or Connection()).call("TemplateService/RemoveTemplate", {"template": reference, "requestId": new_id()})
        except NotFoundException:
            return False
        return True
