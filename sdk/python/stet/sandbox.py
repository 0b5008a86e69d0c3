"""Sandboxes, which the rest of Stet calls actors."""

from __future__ import annotations

import os
import time
from collections.abc import Mapping, Sequence
from urllib.parse import urlsplit

from .commands import Commands, arguments, pairs
from .connection import Connection, Message, duration, new_id
from .errors import NotFoundException, UnsentException, failure
from .exports import export_file, import_file
from .files import Filesystem
from .listing import SandboxInfo, SandboxPaginator, SandboxQuery, info
from .pty import Pty

_WAIT_STEP = 0.5
# The default program waits on a pipe of its own, and outlives a clean-up of shells or of sleep.
_KEEP_ALIVE = 'trap "" HUP INT QUIT TERM USR1 USR2; echo -n stet-keep >/proc/self/comm; while : | read _ <>/proc/self/fd/0; [ $? -gt 128 ]; do :; done'


def _own(
    envs: Mapping[str, str] | None,
    memory_mb: int,
    cpus: float | None,
    metadata: Mapping[str, str] | None,
    outbound: Sequence[str] | None,
    inject: Sequence[str] | None,
) -> Message:
    """Returns the settings that are given, and no others: a controller of the release before refuses their names."""
    if isinstance(outbound, str):
        raise failure("invalid_argument", "outbound is a list of host names, addresses and ranges: give [] for none")
    if isinstance(inject, (str, Mapping)):
        raise failure("invalid_argument", "inject is a list of rules, each HOST=HEADER: TEXT: give [] for none")
    settings = {
        "env": pairs("envs", envs) or None,
        "memoryBytes": memory_mb << 20 or None,
        "cpus": cpus,
        "labels": dict(metadata) if metadata else None,
        "outbound": None if outbound is None else {"allow": [*outbound]},
        "inject": None if inject is None else {"rules": [*inject]},
    }
    return {name: value for name, value in settings.items() if value is not None}


# A leader that has yet to be upgraded cannot stop a timeout. A pause then adds these seconds, which are 176 years, and the resumption takes them off.
_SET_ASIDE, _LONGEST_SET_ASIDE = 5_555_555_555, 100_000_000


def _lifetime(actor: Message) -> float:
    return float(actor.get("spec", {}).get("lifetime", "0s").removesuffix("s"))


class Sandbox:
    """A running program with its files, which outlives its host. Leaving a `with` block kills it.

    If it is `durable`, a call that changes it returns only once a checkpoint holds the change.
    Otherwise calls are quicker, and a host's death undoes those of the last few seconds.
    """

    def __init__(self, sandbox_id: str, connection: Connection, durable: bool) -> None:
        """Use `create` or `connect`."""
        self.sandbox_id = sandbox_id
        self.commands = Commands(connection, sandbox_id, durable)
        self.files = Filesystem(connection, sandbox_id, durable)
        self.pty = Pty(self.commands)
        self._connection, self._durable = connection, durable

    @classmethod
    def create(
        cls,
        template: str = "",
        *,
        name: str = "",
        cmd: str | Sequence[str] = ("/bin/sh", "-c", _KEEP_ALIVE),
        envs: Mapping[str, str] | None = None,
        ports: Sequence[int] = (),
        memory_mb: int = 0,
        disk_mb: int = 0,
        cpus: float = 0,
        idle_after: float = 0,
        timeout: float | None = None,
        metadata: Mapping[str, str] | None = None,
        allow_internet_access: bool = True,
        outbound: Sequence[str] | None = None,
        inject: Sequence[str] | None = None,
        durable_connections: bool = False,
        secure: bool = True,
        durable: bool = True,
        connection: Connection | None = None,
    ) -> Sandbox:
        """Starts a sandbox on a built template or an OCI image or, with neither, on the host's system directories.

        It lives until it is killed, `cmd` ends or `timeout` seconds have passed. After `idle_after` idle seconds it sleeps until its next use.
        With `durable_connections`, all that it sends waits for a checkpoint, so no failover repeats an effect or ends a connection.
        `outbound` lists all the host names, such as *.example.org, and the ranges that it may reach.
        Each rule in `inject`, such as "api.example.com=Authorization: Bearer ${NAME}", sets a header of its HTTPS requests, outside the sandbox.
        """
        if outbound and not allow_internet_access:
            raise failure("invalid_argument", "outbound allows what allow_internet_access forbids: leave one out")
        if not secure:
            raise failure("invalid_argument", "every call needs a key: leave secure out")
        sandbox = cls(name or f"sandbox-{new_id()}", connection or Connection(), durable)
        spec = {
            "name": sandbox.sandbox_id,
            "image": template,
            "entrypoint": "",
            "args": arguments(cmd),
            "env": pairs("envs", envs),
            "ports": [*ports],
            "memoryBytes": memory_mb << 20,
            "diskBytes": disk_mb << 20,
            "idleAfter": duration(idle_after),
            "lifetime": duration(timeout or 0),
            "cpus": cpus,
            "labels": dict(metadata or {}),
            "durableConnections": durable_connections or None,
            "outbound": None if allow_internet_access else {},
            **_own(None, 0, None, None, outbound, inject),
        }
        sandbox._call("Run", spec=spec)
        return sandbox

    @classmethod
    def from_template(
        cls,
        template: str,
        *,
        name: str = "",
        envs: Mapping[str, str] | None = None,
        memory_mb: int = 0,
        cpus: float | None = None,
        timeout: float | None = None,
        metadata: Mapping[str, str] | None = None,
        outbound: Sequence[str] | None = None,
        inject: Sequence[str] | None = None,
        durable: bool = True,
        connection: Connection | None = None,
    ) -> Sandbox:
        """Starts a copy of a sandbox that an admin has shared, with its processes. The settings are those of `fork`."""
        sandbox = cls(name or f"sandbox-{new_id()}", connection or Connection(), durable)
        lifetime = None if timeout is None else duration(timeout)
        settings = _own(envs, memory_mb, cpus, metadata, outbound, inject)
        sandbox._call("Fork", name="", template=template, newName=sandbox.sandbox_id, lifetime=lifetime, **settings)
        return sandbox

    @classmethod
    def connect(cls, sandbox_id: str, *, durable: bool = True, connection: Connection | None = None) -> Sandbox:
        """Returns a sandbox that exists, and resumes it if it is paused."""
        sandbox = cls(sandbox_id, connection or Connection(), durable)
        sandbox.resume()
        return sandbox

    @classmethod
    def import_(cls, path: str | os.PathLike[str], *, name: str = "", durable: bool = True, connection: Connection | None = None) -> Sandbox:
        """Starts a sandbox from a file that `export` has written, in this cluster or in one that it trusts."""
        sandbox = cls(name or f"sandbox-{new_id()}", connection or Connection(), durable)
        import_file(sandbox._connection, sandbox.sandbox_id, path)
        return sandbox

    @staticmethod
    def list(connection: Connection | None = None, *, query: SandboxQuery | None = None, limit: int = 0) -> SandboxPaginator:
        """Gives the tenant's sandboxes, in the order of their ids. `limit` bounds a page."""
        return SandboxPaginator(connection or Connection(), query or SandboxQuery(), limit)

    def _call(self, method: str, timeout: float | None = None, **fields: object) -> Message:
        return self._connection.call(f"StetService/{method}", {"name": self.sandbox_id, "requestId": new_id(), **fields}, timeout)

    def get_info(self, request_timeout: float | None = None) -> SandboxInfo:
        """Describes the sandbox."""
        return info(self._call("Inspect", request_timeout)["actor"])

    def is_running(self, request_timeout: float | None = None) -> bool:
        """Tells whether it runs, or is on its way to another host."""
        try:
            return self.get_info(request_timeout).running
        except NotFoundException:
            return False

    def wait(self) -> int:
        """Returns its program's exit code, once that has exited. It raises `UnsentException` if last bytes may not have arrived."""
        actor = first = self._call("Inspect")["actor"]
        while "exitCode" not in actor:
            time.sleep(_WAIT_STEP)
            actor = self._call("Inspect")["actor"]
            if actor["id"] != first["id"]:
                raise NotFoundException("not_found", f"{self.sandbox_id} was removed, and another sandbox has the name now")
        if actor.get("unsent"):
            raise UnsentException(self.sandbox_id, actor["exitCode"])
        return int(actor["exitCode"])

    def set_timeout(self, timeout: float) -> None:
        """Has the sandbox killed so many seconds from now, or from the end of its pause. With 0 it lives on."""
        self._call("Update", lifetime=duration(timeout))

    def update(
        self,
        *,
        memory_mb: int = 0,
        cpus: float | None = None,
        metadata: Mapping[str, str | None] | None = None,
        outbound: Sequence[str] | None = None,
        inject: Sequence[str] | None = None,
    ) -> SandboxInfo:
        """Changes limits, rules and metadata while the sandbox runs. With 0 `cpus` it gets a fair share, and a value of None removes its key."""
        labels = dict(metadata or {})
        settings = _own(None, memory_mb, cpus, {key: value for key, value in labels.items() if value is not None}, outbound, inject)
        return info(self._call("Update", removeLabels=[key for key, value in labels.items() if value is None], **settings)["actor"])

    def restart(self, cmd: str | Sequence[str] | None = None) -> None:
        """Ends its processes, and starts its program or another afresh on its files, also after an exit."""
        self._call("Restart", args=[] if cmd is None else arguments(cmd))

    def publish(self, port: int) -> SandboxInfo:
        """Gives a port a URL, unless it has one."""
        return info(self._call("Update", publish=[port])["actor"])

    def get_host(self, port: int) -> str:
        """Publishes a port, and returns the host of its origin."""
        self.publish(port)
        return urlsplit(self.get_origin(port)).netloc

    def get_url(self, port: int) -> str:
        """Returns the lasting URL of a published port. It holds its own secret."""
        if url := self.get_info().urls.get(port):
            return url
        raise NotFoundException("not_found", f"port {port} is not published: call publish({port})")

    def get_origin(self, port: int) -> str:
        """Returns the lasting origin of a published port, for a browser. Its host name is its secret."""
        if origin := self.get_info().origins.get(port):
            return origin
        raise NotFoundException("not_found", f"port {port} has no origin: publish it, and give the gateway a domain")

    def checkpoint(self, label: str = "") -> int:
        """Saves the sandbox now and returns the generation. A label keeps it."""
        return int(self._call("Checkpoint", label=label)["generation"])

    def _number(self, generation: int | str) -> int:
        if isinstance(generation, int):
            return generation
        if not isinstance(generation, str):
            raise failure("invalid_argument", f"invalid generation {generation!r}: give a number or a label")
        for kept in self._call("History").get("generations", []):
            if kept.get("label") == generation:
                return int(kept["generation"])
        raise NotFoundException("not_found", f"{self.sandbox_id} keeps no generation with the label {generation!r}")

    def rollback(self, generation: int | str, *, force: bool = False) -> None:
        """Takes memory and files back to a kept generation, given by number or label. Without `force` it fails if the present state cannot be kept."""
        self._call("Rollback", generation=self._number(generation), force=force)

    def pause(self) -> None:
        """Saves the sandbox and stops it, with its processes as they are. Its timeout stops, and counts anew from the resumption."""
        actor = self._call("Suspend", keep=True)["actor"]
        if actor["state"] == "suspended" and "expires" in actor:  # The leader has yet to be upgraded.
            timeout = _lifetime(actor)
            if timeout < _LONGEST_SET_ASIDE:
                self.set_timeout(_SET_ASIDE + timeout)

    def resume(self) -> None:
        """Returns once the sandbox runs."""
        timeout = _lifetime(self._call("Resume").get("actor", {})) - _SET_ASIDE
        if 0 < timeout < _LONGEST_SET_ASIDE:
            self.set_timeout(timeout)

    def fork(
        self,
        name: str = "",
        generation: int | str = 0,
        *,
        envs: Mapping[str, str] | None = None,
        memory_mb: int = 0,
        cpus: float | None = None,
        metadata: Mapping[str, str] | None = None,
        outbound: Sequence[str] | None = None,
        inject: Sequence[str] | None = None,
    ) -> Sandbox:
        """Starts a copy of the sandbox as it is now, or of a kept generation.

        It inherits the settings that are left out. `envs` are for its later commands, and `outbound` lists all the hosts and ranges that it may reach.
        """
        copy = Sandbox(name or f"sandbox-{new_id()}", self._connection, self._durable)
        number = self._number(generation) if generation else 0
        self._call("Fork", newName=copy.sandbox_id, generation=number, **_own(envs, memory_mb, cpus, metadata, outbound, inject))
        return copy

    def export(self, path: str | os.PathLike[str], generation: int | str = 0) -> int:
        """Writes the sandbox as it is now, or a kept generation, to a local file, and returns the generation. The file is not encrypted."""
        return export_file(self._connection, self.sandbox_id, self._number(generation), path)

    def kill(self) -> bool:
        """Ends the sandbox and frees its storage. It tells whether there was one."""
        try:
            self._call("Remove")
        except NotFoundException:
            return False
        return True

    def __enter__(self) -> Sandbox:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
