"""Commands inside a sandbox."""

from __future__ import annotations

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal, overload

from .connection import Connection, Message, new_id
from .errors import NotFoundException, SandboxException, failure
from .feed import OutputHandler
from .handle import Calls, CommandHandle, CommandResult


@dataclass(frozen=True)
class ProcessInfo:
    """A command that runs."""

    pid: int
    id: str
    args: list[str]


class Commands:
    """The commands of one sandbox."""

    def __init__(self, connection: Connection, name: str, durable: bool) -> None:
        self.calls = Calls(connection, name, durable)

    @overload
    def run(
        self,
        cmd: str | Sequence[str],
        background: Literal[False] = False,
        *,
        envs: Mapping[str, str] | None = None,
        cwd: str = "",
        user: str = "",
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
    ) -> CommandResult: ...

    @overload
    def run(
        self,
        cmd: str | Sequence[str],
        background: Literal[True],
        *,
        envs: Mapping[str, str] | None = None,
        cwd: str = "",
        user: str = "",
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        stdin: bool = False,
    ) -> CommandHandle: ...

    def run(
        self,
        cmd: str | Sequence[str],
        background: bool = False,
        *,
        envs: Mapping[str, str] | None = None,
        cwd: str = "",
        user: str = "",
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        stdin: bool = False,
    ) -> CommandResult | CommandHandle:
        """Runs a line of shell, or a list of arguments as it is.

        It returns the result, or raises CommandExitException. With `background` it returns a handle at once, whose `wait` calls the handlers.
        Whoever waits for the command `timeout` seconds after its start kills it, and raises TimeoutException.
        """
        return self.start(start_request(cmd, envs, cwd, user), background, on_stdout, on_stderr, timeout, stdin)

    def start(
        self, start: Message, background: bool, on_stdout: OutputHandler | None, on_stderr: OutputHandler | None, timeout: float | None, stdin: bool
    ) -> CommandResult | CommandHandle:
        """Is `run` with a request that has been made. It is for this package."""
        if stdin and not background:
            raise failure("invalid_argument", "only a background command can be given input: set background with stdin")
        if background:
            return CommandHandle(self.calls, self.calls.call("StartCommand", {**start, "stdin": stdin}), on_stdout, on_stderr, timeout, owner=True)
        handle = CommandHandle(self.calls, start, on_stdout, on_stderr, timeout)
        result = handle.follow(handle.reader(), start={**start, "ephemeral": True})
        try:
            self.calls.call("RemoveCommand", {"id": start["id"]})
        except SandboxException:
            pass  # The sandbox drops old output by itself.
        return result.checked()

    def call_off(self, start: Message) -> None:
        """Kills the command of a request, or keeps it from starting if the request is still on its way. It is for this package."""
        handle = CommandHandle(self.calls, start)
        with suppress(SandboxException):
            handle.forestall(start)
        with suppress(SandboxException):  # One in the foreground is hung up in any case.
            handle.kill()

    def _all(self) -> Sequence[Message]:
        commands: Sequence[Message] = self.calls.call("ListCommands", {}).get("commands", [])
        return commands

    def list(self) -> Sequence[ProcessInfo]:
        """Lists the commands that run."""
        return [ProcessInfo(c["pid"], c["id"], c.get("args", [])) for c in self._all() if "exitCode" not in c]

    def connect(self, pid: int | str) -> CommandHandle:
        """Returns a handle of the newest command with a pid, or of the one with an id. It may have ended."""
        for command in reversed(self._all()):
            if pid in (command["pid"], command["id"]):
                return CommandHandle(self.calls, command)
        raise NotFoundException("not_found", f"{self.calls.name} has no command {pid}")

    def kill(self, pid: int | str) -> bool:
        """Kills a command, and tells whether it was running."""
        try:
            return self.connect(pid).kill()
        except NotFoundException:
            return False

    def send_stdin(self, pid: int | str, data: str | bytes) -> None:
        """Gives input to a command that was started with `stdin=True`."""
        self.connect(pid).send_stdin(data)


def start_request(cmd: str | Sequence[str], envs: Mapping[str, str] | None, cwd: str, user: str) -> Message:
    """Returns the request for a new command."""
    id = new_id()
    return {"id": id, "requestId": id, "args": arguments(cmd), "env": pairs("envs", envs), "dir": cwd, "user": user}


def arguments(cmd: str | Sequence[str]) -> list[str]:
    """Returns the arguments for a line of shell, which bash runs if the sandbox has it."""
    if isinstance(cmd, str):
        return ["sh", "-c", 'command -v bash >/dev/null && exec bash -c "$0"; exec sh -c "$0"', cmd]
    return list(cmd)


def pairs(option: str, values: Mapping[str, str] | None) -> list[str]:
    """Returns an option's values as NAME=VALUE, as the API takes them."""
    for name, value in (values or {}).items():
        if "=" in name or not isinstance(value, (str, int, float, os.PathLike)):
            raise failure("invalid_argument", f"{option}[{name!r}] must be a string, with no = in its name")
    return [f"{name}={value}" for name, value in (values or {}).items()]
