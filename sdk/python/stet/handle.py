"""A command that has been started, and its output."""

from __future__ import annotations

import base64
import codecs
import threading
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, nullcontext
from dataclasses import dataclass

from .connection import Attempts, Connection, Message, Retries, new_id
from .errors import KilledException, NotFoundException, SandboxException, TimeoutException
from .feed import Events, Feed, Handlers, OutputHandler, Piece, Reader
from .hold import Hold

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
        self.stdout, self.stderr, self.exit_code, self.truncated = result.stdout, result.stderr, result.exit_code, result.truncated


@dataclass(frozen=True)
class Calls:
    """The way to one sandbox's commands."""

    connection: Connection
    name: str
    durable: bool

    def call(self, method: str, fields: Message) -> Message:
        """Makes a unary call of the CommandService."""
        return self.connection.call(f"CommandService/{method}", {"name": self.name, "durable": self.durable, **fields})


class CommandHandle:
    """A command that has been started. Iterating gives its output as (stdout, stderr, terminal), of which one is set.

    Threads may share it. A second wait joins the first, and its handlers get the output from then on.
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
        # After a failover its id alone may be an earlier command's.
        self._which = {key: command[key] for key in ("id", "started") if key in command}
        self.pid: int = command.get("pid", 0)
        self._input = int(command.get("stdinOffset", 0))
        self._writing = threading.Lock()
        self._deadline = time.monotonic() + timeout if timeout else None
        self._expiring, self._expired = threading.Lock(), False
        self._feed = Feed(command.get("terminal") is True)

    def wait(
        self,
        on_stdout: OutputHandler | None = None,
        on_stderr: OutputHandler | None = None,
        timeout: float | None = None,
        on_pty: Callable[[bytes], object] | None = None,
    ) -> CommandResult:
        """Returns once the command has ended, or raises CommandExitException. After this call's timeout it runs on."""
        return self.follow(self.reader(on_stdout, on_stderr, timeout), on_pty).checked()

    def __iter__(self) -> Iterator[Piece]:
        reader = Reader(deadline=self._deadline)
        with closing(self._pieces(reader, None)) as pieces, self._hold(reader) as hold:
            for piece, _ in pieces:
                with hold.handling() if self._owner else nullcontext():
                    yield piece

    def disconnect(self) -> None:
        """Ends each `wait` or iteration in another thread, at the next output at the latest. The command runs on."""
        self._feed.drop()

    def kill(self) -> bool:
        """Kills the command and its process group, and tells whether it was running."""
        try:
            which = self._which
            if "started" not in which:  # A repetition without it is refused after a failover.
                listed = self._calls.call("ListCommands", {}).get("commands", [])
                which = next(({"started": c["started"]} for c in listed if c["id"] == self.id), which)
            return "exitCode" not in self._call("SignalCommand", {**which, "requestId": new_id()})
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
        return self._calls.call(method, {**self._which, **fields})

    def _hold(self, reader: Reader) -> closing[Hold]:
        reader.hold = Hold(lambda: self._call("HoldCommand", {}))
        return closing(reader.hold)

    def _sandbox_is_gone(self) -> bool:
        try:
            self._calls.call("ListCommands", {})
        except SandboxException as error:
            return isinstance(error, NotFoundException)
        return False

    def _events(self, start: Message | None, deadline: float | None) -> Events:
        c, retries, call = self._calls, Retries(), Attempts(self._calls.name)
        method, fields = ("RunCommand", start) if start else ("AttachCommand", {"owner": self._owner})
        while True:
            request = {"name": c.name, **self._which, "cursor": self._feed.cursor, "durable": c.durable, **fields}
            try:
                with closing(c.connection.stream(f"CommandService/{method}", request, deadline, call)) as events:
                    for event in events:
                        retries.renew()
                        yield event
                return
            except TimeoutException:
                raise
            except NotFoundException as error:
                if self.pid and self._sandbox_is_gone():
                    raise KilledException(error.code, f"the sandbox was killed or reached its end of life: {error}") from None
                raise
            except SandboxException as error:
                retries.after(error)

    def _pieces(self, reader: Reader, start: Message | None) -> Generator[tuple[Piece, Handlers], None, None]:
        try:
            yield from self._feed.read(reader, lambda deadline: self._events(start, deadline))
        except TimeoutException:
            if not self._deadline or time.monotonic() < self._deadline:
                raise
            if start:
                self.forestall(start)
            with self._expiring:
                self._expired = self.kill() or self._expired
            if start or self._expired:
                raise
            reader.deadline = None  # It had ended by itself, while nobody waited.
            yield from self._feed.read(reader, lambda deadline: self._events(None, deadline))

    def forestall(self, start: Message) -> None:
        """Keeps a request that is still on its way from starting the command after a kill. It is for this package."""
        # Of the calls with one request id only the first starts a command. Without a shell, that has to be the real one.
        for request in {**start, "args": ["sh", "-c", ""], "env": [], "dir": "/", "user": ""}, start:
            try:
                self._calls.call("StartCommand", {**request, "ephemeral": True, "durable": False})
                return
            except SandboxException as error:
                if error.code in ("unavailable", "deadline_exceeded"):  # Each further call would wait as long.
                    raise

    def reader(self, on_stdout: OutputHandler | None = None, on_stderr: OutputHandler | None = None, timeout: float | None = None) -> Reader:
        """Returns one to follow the command with. It is for this package."""
        deadline = min((d for d in (self._deadline, timeout and time.monotonic() + timeout) if d), default=None)
        return Reader((on_stdout or self._on_stdout, on_stderr or self._on_stderr), deadline)

    def drop(self, reader: Reader) -> None:
        """Disconnects one reader. It is for this package."""
        self._feed.drop(reader)

    def follow(self, reader: Reader, on_pty: Callable[[bytes], object] | None = None, start: Message | None = None) -> CommandResult:
        """Passes the output to the handlers. With `start`, the same call starts the command. It is for this package."""
        text = codecs.getincrementaldecoder("utf-8")("replace")
        holds = (start or self._owner) and (on_pty or any(reader.handlers))
        with closing(self._pieces(reader, start)) as pieces, self._hold(reader) as hold:
            for (out, err, raw), (on_stdout, on_stderr) in pieces:
                with hold.handling() if holds else nullcontext():
                    if raw and on_pty:
                        on_pty(raw)
                    out = text.decode(raw) if raw else out
                    if out and on_stdout:
                        on_stdout(out)
                    if err and on_stderr:
                        on_stderr(err)
        feed = self._feed
        stdout, stderr = (o.data.decode(errors="replace") for o in (feed.stdout, feed.stderr))
        return CommandResult(stdout, stderr, feed.exit_code, feed.stdout.start + feed.stderr.start > 0)
