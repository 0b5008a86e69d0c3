"""One stream of a command's output, for any number of readers."""

from __future__ import annotations

import base64
import codecs
import threading
import time
from collections import deque
from collections.abc import Callable, Generator
from dataclasses import dataclass, field

from .connection import Message
from .errors import TimeoutException, failure
from .hold import Hold

OutputHandler = Callable[[str], object]
Piece = tuple[str | None, str | None, bytes | None]
# The handlers of stdout and stderr.
Handlers = tuple[OutputHandler | None, OutputHandler | None]
Events = Generator[Message, None, None]


class Output:
    """One output of a command, from byte `start` on."""

    def __init__(self) -> None:
        self.start = 0
        self.data = bytearray()
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")

    def add(self, piece: bytes) -> str | None:
        """Returns the text that the piece completes."""
        self.data += piece
        return self._decoder.decode(piece) or None

    def seek(self, offset: int) -> None:
        """Goes on at an offset, after a gap or a failover."""
        if self.start <= offset <= self.start + len(self.data):
            del self.data[offset - self.start :]
        else:
            self.start, self.data = offset, bytearray()


@dataclass(eq=False)
class Reader:
    """One wait or iteration."""

    handlers: Handlers = (None, None)
    deadline: float | None = None
    due: deque[tuple[Piece, Handlers]] = field(default_factory=deque)
    ended: bool = False
    dropped: bool = False
    hold: Hold | None = None

    def listens(self) -> bool:
        """Tells whether it takes further output."""
        return not (self.ended or self.dropped or self.deadline and time.monotonic() >= self.deadline)


class Feed:
    """A reader that has nothing due fetches the next event for all, so one that rests between pieces holds up no other."""

    def __init__(self, terminal: bool) -> None:
        self.cursor, self.exit_code = "", -1
        self.stdout, self.stderr = Output(), Output()
        self._terminal = terminal
        self._changed = threading.Condition()
        self._readers: list[Reader] = []
        self._fetching = False
        self._events: Events | None = None
        self._deadline: float | None = None  # that of _events

    def drop(self, reader: Reader | None = None) -> None:
        """Makes a reader fail, or all that there are."""
        with self._changed:
            for r in [reader] if reader else self._readers:
                r.dropped = True
                if r.hold:
                    r.hold.close()
            if not self._fetching and all(r.dropped for r in self._readers):  # An iteration may never come back.
                self._detach()
            self._changed.notify_all()

    def read(self, reader: Reader, attach: Callable[[float | None], Events]) -> Generator[tuple[Piece, Handlers], None, None]:
        """Yields each piece from now on, with those of the reader's handlers that no earlier reader will call."""
        with self._changed:
            self._readers.append(reader)
        try:
            while True:
                if self._await_turn(reader):
                    self._fetch(reader, attach)
                elif reader.due:
                    yield reader.due.popleft()
                else:
                    return
        finally:
            with self._changed:
                self._readers.remove(reader)
                if not self._readers:
                    self._detach()

    def _await_turn(self, reader: Reader) -> bool:
        """Tells whether the reader must fetch. Otherwise it has a piece due, or has had all."""
        with self._changed:
            left = reader.deadline and reader.deadline - time.monotonic()
            if not self._changed.wait_for(lambda: reader.dropped or reader.due or reader.ended or not self._fetching, left):
                raise failure("deadline_exceeded", "the call has run out of time")
            if reader.dropped:
                raise failure("canceled", "the handle was disconnected: call wait again")
            if reader.due or reader.ended:
                return False
            self._fetching = True
            return True

    def _fetch(self, reader: Reader, attach: Callable[[float | None], Events]) -> None:
        try:
            if self._events is None or reader.deadline and (not self._deadline or reader.deadline < self._deadline):
                self._detach()
                self._events, self._deadline = attach(reader.deadline), reader.deadline
            event = next(self._events, None)
            with self._changed:
                self._share(event)
        except BaseException as error:
            self._detach()
            if not isinstance(error, TimeoutException) or self._deadline == reader.deadline:  # Else the time was another reader's.
                raise
        finally:
            with self._changed:
                self._fetching = False
                self._changed.notify_all()

    def _share(self, event: Message | None) -> None:
        readers = [r for r in self._readers if r.listens()]
        if event is None or not readers:  # An event that nobody takes comes again at the cursor.
            for r in readers:
                r.ended = True
            self._detach()
        elif piece := self._record(event):
            for i, r in enumerate(readers):
                out, err = (None if any(h == earlier.handlers[n] for earlier in readers[:i]) else h for n, h in enumerate(r.handlers))
                r.due.append((piece, (out, err)))

    def _record(self, event: Message) -> Piece | None:
        self.cursor, self.exit_code = event.get("cursor", self.cursor), event.get("exitCode", self.exit_code)
        if "gap" in event:
            self.stdout.seek(int(event.get("stdoutOffset", 0)))
            self.stderr.seek(int(event.get("stderrOffset", 0)))
        raw = base64.b64decode(event.get("stdout", ""))
        out, err = self.stdout.add(raw), self.stderr.add(base64.b64decode(event.get("stderr", "")))
        if self._terminal and raw:
            return None, None, raw
        return (out, err, None) if out or err else None

    def _detach(self) -> None:
        events, self._events = self._events, None
        if events:
            events.close()
