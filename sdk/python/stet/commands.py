"""Commands inside a sandbox."""

from __future__ import annotations

import base64
import codecs
import os
import time
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Literal, overload

from .connection import Connection, Message, Retries, new_id
from .errors import NotFoundException, SandboxException, TimeoutException, failure

OutputHandler = Callable[[str], object]
_INPUT_CHUNK = 1 << 20


@dataclass(frozen=True)
class CommandResult:
    """How a command ended. Its outputs hold nothing that a failover has undone."""

    stdout: str
    stderr: str
    exit_code: int
    # Set if the start of the output was no longer kept.
    truncated: bool = False


@dataclass(frozen=True)
class ProcessInfo:
    """A command that runs."""

    pid: int
    id: str
    args: list[str]


class CommandExitException(SandboxException):
    """A command has ended with a code other than 0."""

    def __init__(self, result: CommandResult) -> None:
        super().__init__("exit", f"the command exited with code {result.exit_code}: {result.stderr[-500:]}")
        self.stdout, self.stderr, self.exit_code = result.stdout, result.stderr, result.exit_code


class _Output:
    """One output of a command, from byte `start` on."""

    def __init__(self) -> None:
        self.start = 0
        self.data = bytearray()
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def add(self, encoded: str, handler: OutputHandler | None) -> None:
        piece = base64.b64decode(encoded)
        self.data += piece
        if handler and (text := self._decoder.decode(piece)):
            handler(text)

    def seek(self, offset: int) -> None:
        if self.start <= offset <= self.start + len(self.data):
            del self.data[offset - self.start :]
        else:
            self.start, self.data = offset, bytearray()


class CommandHandle:
    """A command that has been started."""

    def __init__(self, commands: Commands, command: Message, on_stdout: OutputHandler | None = None, on_stderr: OutputHandler | None = None) -> None:
        self._commands, self._on_stdout, self._on_stderr = commands, on_stdout, on_stderr
        self.id: str = command["id"]
        self.pid: int = command.get("pid", 0)
        self._input = int(command.get("stdinOffset", 0))
        self._cursor = ""
        self._stdout, self._stderr = _Output(), _Output()

    def wait(
        self, on_stdout: OutputHandler | None = None, on_stderr: OutputHandler | None = None, timeout: float | None = None
    ) -> CommandResult:
        """Returns once the command has ended, or raises CommandExitException. After a timeout it runs on."""
        return _checked(self._follow("AttachCommand", {}, on_stdout or self._on_stdout, on_stderr or self._on_stderr, timeout))

    def kill(self) -> bool:
        """Kills the command and its process group, and tells whether it was running."""
        try:
            return "exitCode" not in self._call("SignalCommand", {"requestId": new_id()})
        except NotFoundException:
            return False

    def send_stdin(self, data: str | bytes) -> None:
        """Gives input to a command that was started with `stdin=True`."""
        raw = data.encode() if isinstance(data, str) else data
        for at in range(0, len(raw), _INPUT_CHUNK):
            piece = raw[at : at + _INPUT_CHUNK]
            self._call("WriteCommand", {"stdin": base64.b64encode(piece).decode(), "offset": self._input})
            self._input += len(piece)

    def close_stdin(self) -> None:
        """Ends the command's input."""
        self._call("WriteCommand", {"closeStdin": True})

    def _call(self, method: str, fields: Message) -> Message:
        return self._commands._call(method, {"id": self.id, **fields})

    def _events(self, method: str, fields: Message, timeout: float | None) -> Generator[Message, None, None]:
        c, retries = self._commands, Retries()
        deadline = time.monotonic() + timeout if timeout else None
        while True:
            request = {"name": c._name, "id": self.id, "cursor": self._cursor, "durable": c._durable, **fields}
            try:
                yield from c._connection.stream(f"CommandService/{method}", request, deadline)
                return
            except SandboxException as error:
                retries.after(error)

    def _follow(
        self, method: str, fields: Message, on_stdout: OutputHandler | None, on_stderr: OutputHandler | None, timeout: float | None
    ) -> CommandResult:
        out, err, exit_code = self._stdout, self._stderr, -1
        with closing(self._events(method, fields, timeout)) as events:
            for event in events:
                self._cursor = event.get("cursor", self._cursor)
                if "stdout" in event:
                    out.add(event["stdout"], on_stdout)
                elif "stderr" in event:
                    err.add(event["stderr"], on_stderr)
                elif "gap" in event:
                    out.seek(int(event.get("stdoutOffset", 0)))
                    err.seek(int(event.get("stderrOffset", 0)))
                exit_code = event.get("exitCode", exit_code)
        return CommandResult(out.data.decode(errors="replace"), err.data.decode(errors="replace"), exit_code, out.start + err.start > 0)


def _checked(result: CommandResult) -> CommandResult:
    if result.exit_code != 0:
        raise CommandExitException(result)
    return result


class Commands:
    """The commands of one sandbox."""

    def __init__(self, connection: Connection, name: str, durable: bool) -> None:
        self._connection, self._name, self._durable = connection, name, durable

    def _call(self, method: str, fields: Message) -> Message:
        return self._connection.call(f"CommandService/{method}", {"name": self._name, "durable": self._durable, **fields})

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

        It returns the result, or raises CommandExitException; after `timeout` seconds it kills the
        command and raises TimeoutException. With `background` it returns a handle at once, whose `wait` calls the handlers.
        """
        if background and timeout:
            raise failure("invalid_argument", "a background command has no timeout: give it to wait, and then call kill")
        if stdin and not background:
            raise failure("invalid_argument", "only a background command can be given input: set background with stdin")
        id = new_id()
        start = {"id": id, "requestId": id, "args": arguments(cmd), "env": environment(envs), "dir": cwd, "user": user}
        if background:
            return CommandHandle(self, self._call("StartCommand", {**start, "stdin": stdin}), on_stdout, on_stderr)
        handle = CommandHandle(self, start)
        try:
            result = handle._follow("RunCommand", {**start, "ephemeral": True}, on_stdout, on_stderr, timeout)
        except TimeoutException:
            handle.kill()
            raise
        try:
            handle._call("RemoveCommand", {})
        except SandboxException:
            pass  # The sandbox drops old output by itself.
        return _checked(result)

    def _all(self) -> Sequence[Message]:
        commands: Sequence[Message] = self._call("ListCommands", {}).get("commands", [])
        return commands

    def list(self) -> Sequence[ProcessInfo]:
        """Lists the commands that run."""
        return [ProcessInfo(c["pid"], c["id"], c.get("args", [])) for c in self._all() if "exitCode" not in c]

    def connect(self, pid: int | str) -> CommandHandle:
        """Returns a handle of the newest command with a pid, or of the one with an id. It may have ended."""
        for command in reversed(self._all()):
            if pid in (command["pid"], command["id"]):
                return CommandHandle(self, command)
        raise NotFoundException("not_found", f"{self._name} has no command {pid}")

    def kill(self, pid: int | str) -> bool:
        """Kills a command, and tells whether it was running."""
        try:
            return self.connect(pid).kill()
        except NotFoundException:
            return False

    def send_stdin(self, pid: int | str, data: str | bytes) -> None:
        """Gives input to a command that was started with `stdin=True`."""
        self.connect(pid).send_stdin(data)


def arguments(cmd: str | Sequence[str]) -> list[str]:
    """Returns the arguments for a line of shell, which bash runs if the sandbox has it."""
    if isinstance(cmd, str):
        return ["sh", "-c", 'command -v bash >/dev/null && exec bash -c "$0"; exec sh -c "$0"', cmd]
    return list(cmd)


def environment(envs: Mapping[str, str] | None) -> list[str]:
    """Returns variables as the API takes them."""
    for name, value in (envs or {}).items():
        if "=" in name or not isinstance(value, (str, int, float, os.PathLike)):
            raise failure("invalid_argument", f"envs[{name!r}] must be a string, with no = in its name")
    return [f"{name}={value}" for name, value in (envs or {}).items()]
