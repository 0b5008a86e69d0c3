"""A command that has been started, and its output."""

from __future__ import annotations

import base64
import codecs
import threading
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from dataclasses import dataclass

from .connection import Connection, Message, Retries, new_id
from .errors import KilledException, NotFoundException, SandboxException, TimeoutException, failure

OutputHandler = Callable[[str], object]
Piece = tuple[str | None, str | None, bytes | None]
_INPUT_CHUNK = 1 << 20


@dataclass(frozen=True)
class CommandResult:
    """How a command ended. Its outputs hold nothing that a failover has undone."""

    stdout: str
    stderr: str
    exit_code: int
    # Set if the start of the output was no longer kept.
    truncated: bool = False

    def checked(self) -> CommandResult:
        """Returns the result, or raises CommandExitException."""
        if self.exit_code != 0:
            raise CommandExitException(self)
        return self


class CommandExitException(SandboxException):
    """A command has ended with a code other than 0."""

    def __init__(self, result: CommandResult) -> None:
        super().__init__("exit", f"the command exited with code {result.exit_code}: {result.stderr[-500:]}")
        self.stdout, self.stderr, self.exit_code = result.stdout, result.stderr, result.exit_code


@dataclass(frozen=True)
class Calls:
    """The way to one sandbox's commands."""

    connection: Connection
    name: str
    durable: bool

    def call(self, method: str, fields: Message) -> Message:
        """Makes a unary call of the CommandService."""
        return self.connection.call(f"CommandService/{method}", {"name": self.name, "durable": self.durable, **fields})


class _Output:
    """One output of a command, from byte `start` on."""

    def __init__(self) -> None:
        self.start = 0
        self.data = bytearray()
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def add(self, piece: bytes) -> str | None:
        self.data += piece
        return self._decoder.decode(piece) or None

    def seek(self, offset: int) -> None:
        if self.start <= offset <= self.start + len(self.data):
            del self.data[offset - self.start :]
        else:
            self.start, self.data = offset, bytearray()


class CommandHandle:
    """A command that has been started. Iterating gives its output as (stdout, stderr, terminal), of which one is set.

    Threads may share it to give input.
    """

    def __init__(
        self,
        calls: Calls,
        command: Message,
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        owner: bool = False,
    ) -> None:
        self._calls, self._on_stdout, self._on_stderr, self._owner = calls, on_stdout, on_stderr, owner
        self.id: str = command["id"]
        self.pid: int = command.get("pid", 0)
        self._terminal = command.get("terminal") is True
        self._input = int(command.get("stdinOffset", 0))
        self._writing = threading.Lock()
        self._deadline = time.monotonic() + timeout if timeout else None
        self._cursor, self._exit_code, self._readers = "", -1, 0
        self._stdout, self._stderr = _Output(), _Output()

    def wait(
        self,
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        on_pty: Callable[[bytes], object] | None = None,
    ) -> CommandResult:
        """Returns once the command has ended, or raises CommandExitException. After this call's timeout it runs on."""
        return self.follow("AttachCommand", {"owner": self._owner}, on_stdout, on_stderr, timeout, on_pty).checked()

    def __iter__(self) -> Iterator[Piece]:
        return self._pieces("AttachCommand", {"owner": self._owner}, None)

    def disconnect(self) -> None:
        """Ends a `wait` or an iteration in another thread, at the next output. The command runs on."""
        self._readers += 1

    def kill(self) -> bool:
        """Kills the command and its process group, and tells whether it was running."""
        try:
            return "exitCode" not in self._call("SignalCommand", {"requestId": new_id()})
        except NotFoundException:
            return False

    def send_stdin(self, data: str | bytes) -> None:
        """Gives input to a command that was started with `stdin=True`."""
        raw = data.encode() if isinstance(data, str) else data
        with self._writing:
            for at in range(0, len(raw), _INPUT_CHUNK):
                piece = base64.b64encode(raw[at : at + _INPUT_CHUNK]).decode()
                # The piece goes at the end. The offset makes it fail if a failover has undone what came before.
                self._input = int(self._call("WriteCommand", {"stdin": piece, "requestId": new_id(), "offset": self._input})["stdinOffset"])

    def close_stdin(self) -> None:
        """Ends the command's input."""
        with self._writing:
            self._call("WriteCommand", {"closeStdin": True, "requestId": new_id(), "offset": self._input})

    def _call(self, method: str, fields: Message) -> Message:
        return self._calls.call(method, {"id": self.id, **fields})

    def _sandbox_is_gone(self) -> bool:
        try:
            self._calls.call("ListCommands", {})
        except SandboxException as error:
            return isinstance(error, NotFoundException)
        return False

    def _events(self, method: str, fields: Message, timeout: float | None) -> Generator[Message, None, None]:
        c, retries = self._calls, Retries()
        deadline = min((d for d in (self._deadline, timeout and time.monotonic() + timeout) if d), default=None)
        while True:
            request = {"name": c.name, "id": self.id, "cursor": self._cursor, "durable": c.durable, **fields}
            try:
                with closing(c.connection.stream(f"CommandService/{method}", request, deadline)) as events:
                    for event in events:
                        retries.renew()
                        yield event
                return
            except TimeoutException:
                if self._deadline and time.monotonic() >= self._deadline:
                    self.kill()
                raise
            except NotFoundException as error:
                if self.pid and self._sandbox_is_gone():
                    raise KilledException(error.code, f"the sandbox was killed or reached its end of life: {error}") from None
                raise
            except SandboxException as error:
                retries.after(error)

    def _pieces(self, method: str, fields: Message, timeout: float | None) -> Generator[Piece, None, None]:
        reader = self._readers
        with closing(self._events(method, fields, timeout)) as events:
            for event in events:
                if reader != self._readers:
                    raise failure("canceled", "the handle was disconnected: call wait again")
                self._cursor, self._exit_code = event.get("cursor", self._cursor), event.get("exitCode", self._exit_code)
                if "gap" in event:
                    self._stdout.seek(int(event.get("stdoutOffset", 0)))
                    self._stderr.seek(int(event.get("stderrOffset", 0)))
                raw = base64.b64decode(event.get("stdout", ""))
                out, err = self._stdout.add(raw), self._stderr.add(base64.b64decode(event.get("stderr", "")))
                if self._terminal and raw:
                    yield None, None, raw
                elif out or err:
                    yield out, err, None

    def follow(
        self,
        method: str,
        fields: Message,
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        on_pty: Callable[[bytes], object] | None = None,
    ) -> CommandResult:
        """Passes the events of a call to the handlers. It is for this package."""
        on_stdout, on_stderr = on_stdout or self._on_stdout, on_stderr or self._on_stderr
        text = codecs.getincrementaldecoder("utf-8")("replace")
        with closing(self._pieces(method, fields, timeout)) as pieces:
            for out, err, raw in pieces:
                if raw and on_pty:
                    on_pty(raw)
                out = text.decode(raw) if raw else out
                if out and on_stdout:
                    on_stdout(out)
                if err and on_stderr:
                    on_stderr(err)
        stdout, stderr = (o.data.decode(errors="replace") for o in (self._stdout, self._stderr))
        return CommandResult(stdout, stderr, self._exit_code, self._stdout.start + self._stderr.start > 0)
