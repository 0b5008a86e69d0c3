"""Calls to whichever controller answers."""

import http.client
import json
import os
import secrets
import socket
import ssl
import struct
import threading
import time
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from datetime import datetime, timezone
from typing import Any, TypeVar, cast
from urllib.parse import urlsplit

from .errors import SandboxException, failure

Message = dict[str, Any]
_T = TypeVar("_T")

# A controller has this many seconds to take a connection. After as long a silence, it must take another.
_SILENCE = 3.0
# Calls may keep failing in passing for this many seconds. It outlasts an election.
_PATIENCE = 30.0
# Every controller's certificate has this name, whatever its address.
_SERVER_NAME = "controller.stet"
_END_OF_STREAM = 2
# A connection remembers the IDs of so many sandboxes' actors.
_KNOWN_ACTORS = 1 << 14


def new_id() -> str:
    """Returns a request id that has never been used."""
    return secrets.token_hex(12)


def moment(text: str | None) -> datetime | None:
    """Reads a time of the API, to the microsecond."""
    if text is None:
        return None
    whole, _, part = text.rstrip("Z").partition(".")
    return datetime.fromisoformat(whole).replace(microsecond=int(part.ljust(6, "0")[:6]), tzinfo=timezone.utc)


def duration(seconds: float) -> str:
    """Writes a length of time for the API."""
    return f"{seconds:f}s"


class _Socket(ssl.SSLSocket):
    """Waits without limit, for as long as `on_silence` does not raise."""

    on_silence: Callable[[], None]

    def _patiently(self, step: Callable[[], _T]) -> _T:
        while True:
            try:
                return step()
            except TimeoutError:
                self.on_silence()

    def recv_into(self, *args: Any, **options: Any) -> int:
        return self._patiently(lambda: ssl.SSLSocket.recv_into(self, *args, **options))

    def send(self, *args: Any, **options: Any) -> int:
        return self._patiently(lambda: ssl.SSLSocket.send(self, *args, **options))


class _Reply(http.client.HTTPResponse):
    """Raises if the connection ends before the reply does, which its base class takes for the reply's end."""

    def begin(self) -> None:
        super().begin()
        if self.length is None and not self.chunked:  # A controller gives one or the other, so its headers were cut off.
            raise http.client.IncompleteRead(b"")

    def read(self, amt: int | None = None) -> bytes:
        data = super().read(amt)
        if amt and len(data) < amt and self.length:
            raise http.client.IncompleteRead(data, self.length)
        return data


class Retries:
    """Paces the attempts at one call."""

    def __init__(self) -> None:
        self._failures = 0
        self._since = self._last = float("-inf")

    def renew(self) -> None:
        """Says that the present attempt is being served."""
        self._last = float("-inf")

    def after(self, error: SandboxException) -> None:
        """Returns when the call should be repeated, or else raises the error."""
        now = time.monotonic()
        if now - self._last > _PATIENCE / 3:  # An attempt that lasted was being served.
            self._since, self._failures = now, 0
        if error.code != "unavailable" or now - self._since > _PATIENCE:
            raise error
        time.sleep(min(self._failures, 5) * 0.05)
        self._last, self._failures = time.monotonic(), self._failures + 1


class Cancellation:
    """Lets one thread end the calls that another makes in `run`."""

    def __init__(self) -> None:
        self._lock, self._cancelled = threading.Lock(), False
        self._socket: socket.socket | None = None

    def run(self, calls: Callable[[], _T]) -> _T:
        """Returns what `calls` does."""
        token = _cancellation.set(self)
        try:
            return calls()
        finally:
            _cancellation.reset(token)

    def cancel(self) -> None:
        """Breaks the attempt that is under way, and refuses all later ones."""
        with self._lock, suppress(OSError):
            self._cancelled = True
            if self._socket is not None:
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # Below TLS, whose state is the other thread's.

    def check(self) -> None:
        """Raises once the calls have been cancelled."""
        if self._cancelled:
            raise failure("canceled", "the call was cancelled")

    @contextmanager
    def attempt(self, sock: socket.socket) -> Iterator[None]:
        """Surrounds the use of a socket."""
        with self._lock:
            self.check()
            self._socket = sock
        try:
            yield
        finally:
            with self._lock:
                self._socket = None


_cancellation: ContextVar[Cancellation | None] = ContextVar("cancellation", default=None)


class Attempts:
    """The requests of one call. Those on a sandbox's commands or files carry its actor's ID, so that none reaches a later one of its name."""

    def __init__(self, sandbox: str = "") -> None:
        self.began, self.count = time.monotonic(), 0
        self.sandbox, self.actor = sandbox, ""

    def next(self) -> dict[str, str]:
        """Returns the headers of one that is about to be sent."""
        self.count += 1
        headers = {"Stet-Waited": str(int((time.monotonic() - self.began) * 1000)), "Stet-Attempt": str(self.count)}
        return {**headers, "Stet-Actor": self.actor} if self.actor else headers


class Connection:
    """A cluster, and a tenant's key to it. Threads may share it.

    The arguments default to STET_API_KEY, STET_API_URL and STET_CA, which `stet token create` prints:
    the key, the controllers' URLs with commas between them, and the path of the cluster's authority.
    """

    def __init__(self, api_key: str | None = None, api_url: str | None = None, ca: str | None = None) -> None:
        self._key = _setting(api_key, "STET_API_KEY")
        if not (self._key.isascii() and self._key.isprintable()):
            raise failure("unauthenticated", "the key holds a line break or odd character: give only the key that 'stet token create' printed")
        self._addresses = [_address(url.strip()) for url in _setting(api_url, "STET_API_URL").split(",")]
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.load_verify_locations(_setting(ca, "STET_CA"))
        self._tls.sslsocket_class = _Socket
        self._first = secrets.randbelow(len(self._addresses))
        self._idle: list[tuple[int, http.client.HTTPConnection]] = []
        self._actors: dict[str, str] = {}
        weakref.finalize(self, _close_all, self._idle)

    def close(self) -> None:
        """Drops the connections that are not in use."""
        _close_all(self._idle)

    def _dial(self, index: int, deadline: float | None) -> _Socket:
        with socket.create_connection(self._addresses[index], _time_left(deadline)) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            secure = self._tls.wrap_socket(plain, server_hostname=_SERVER_NAME)
        return cast(_Socket, secure)

    def _take(self, deadline: float | None) -> tuple[int, http.client.HTTPConnection]:
        try:
            return self._idle.pop()
        except IndexError:
            pass
        causes = []
        for _ in self._addresses:
            index = self._first
            link = http.client.HTTPConnection(*self._addresses[index], blocksize=1 << 20)
            link.response_class = _Reply
            try:
                link.sock = self._dial(index, deadline)
                return index, link
            except OSError as cause:
                causes.append(cause)
                self._first = (index + 1) % len(self._addresses)
        if all(isinstance(cause, ssl.SSLCertVerificationError) for cause in causes):
            raise failure("unauthenticated", f"the controllers are not those of STET_CA: {causes[0]}")
        raise failure("unavailable", f"no controller answers ({causes[0]}): check that the cluster is up")

    def _bind(self, call: Attempts, actor: str) -> None:
        if len(self._actors) >= _KNOWN_ACTORS:
            self._actors.clear()
        call.actor = self._actors[call.sandbox] = actor

    def _look_up(self, sandbox: str, deadline: float | None) -> str:
        body = json.dumps({"name": sandbox, "idOnly": True}).encode()
        with self.request("POST", "/stet.v1.StetService/Inspect", body, "application/json", deadline, Attempts()) as reply:
            return str(json.loads(reply.read()).get("actor", {}).get("id", ""))

    @contextmanager
    def request(
        self, method: str, path: str, body: bytes | Iterable[bytes] | None, kind: str, deadline: float | None = None, call: Attempts | None = None
    ) -> Iterator[http.client.HTTPResponse]:
        """Makes one attempt and gives its reply. A break, also while the reply is read, raises "unavailable"."""
        if call is not None and call.sandbox and not call.actor:
            self._bind(call, self._actors.get(call.sandbox) or self._look_up(call.sandbox, deadline))
        index, link = self._take(deadline)
        sock = cast(_Socket, link.sock)

        def on_silence() -> None:
            (_cancellation.get() or Cancellation()).check()  # The thread that reads may be another than the one that asked.
            sock.settimeout(_time_left(deadline))
            self._dial(index, deadline).close()

        try:
            sock.on_silence = on_silence
            sock.settimeout(_time_left(deadline))
            headers = {"Authorization": f"Bearer {self._key}", "Content-Type": kind}
            if call is not None:  # The server counts back from when the connection was made.
                headers.update(call.next())
            with (_cancellation.get() or Cancellation()).attempt(sock):
                try:
                    link.request(method, path, body, headers)
                except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                    pass  # A refusal may have come before the body was sent.
                with link.getresponse() as reply:
                    if call is not None and (actor := reply.getheader("Stet-Actor")):
                        # The remembered ID was out of date when the call began, and the request has had no effect.
                        self._bind(call, actor)
                        call.count -= 1
                        raise failure("unavailable", "another sandbox has the name now")
                    if reply.status != 200:
                        raise _refusal(reply.status, reply.read())
                    yield reply
                    reply.read()
        except BaseException as cause:
            link.close()
            broken = isinstance(cause, (OSError, EOFError, http.client.HTTPException))
            if broken or isinstance(cause, SandboxException) and cause.code == "unavailable":
                self._first = (index + 1) % len(self._addresses)
                self.close()
            if broken:
                raise failure("unavailable", f"lost the controller: {cause!r}") from cause
            raise
        if link.sock is not None:
            self._idle.append((index, link))

    def retry(self, attempt: Callable[[], _T]) -> _T:
        """Repeats an attempt while it fails in passing."""
        retries = Retries()
        while True:
            try:
                return attempt()
            except SandboxException as error:
                retries.after(error)

    def call(self, procedure: str, message: Message, timeout: float | None = None) -> Message:
        """Makes a unary call, such as "StetService/Inspect", and repeats it while it fails in passing."""
        body, call = json.dumps(message).encode(), Attempts(message.get("name", "") if procedure.startswith(("CommandService/", "FileService/")) else "")
        deadline = call.began + timeout if timeout else None

        def attempt() -> Message:
            with self.request("POST", f"/stet.v1.{procedure}", body, "application/json", deadline, call) as reply:
                answer: Message = json.loads(reply.read())
                return answer

        return self.retry(attempt)

    def stream(
        self, procedure: str, message: Message | Iterator[Message], deadline: float | None = None, call: Attempts | None = None
    ) -> Generator[Message, None, None]:
        """Makes one attempt at a call that streams its answer, or its request."""
        body: bytes | Iterable[bytes] = _envelope(message) if isinstance(message, dict) else map(_envelope, message)
        with self.request("POST", f"/stet.v1.{procedure}", body, "application/connect+json", deadline, call) as reply:
            while True:
                flags, size = struct.unpack(">BI", _read(reply, 5))
                answer = json.loads(_read(reply, size))
                if flags & _END_OF_STREAM:
                    break
                yield answer
                _time_left(deadline)
            if "error" in answer:  # In here, so that "unavailable" leads to another controller.
                raise failure(answer["error"]["code"], answer["error"].get("message", ""))


def _envelope(message: Message) -> bytes:
    data = json.dumps(message).encode()
    return struct.pack(">BI", 0, len(data)) + data


def _close_all(idle: list[tuple[int, http.client.HTTPConnection]]) -> None:
    try:
        while True:
            idle.pop()[1].close()
    except IndexError:
        pass


def _time_left(deadline: float | None) -> float:
    """Returns how long a socket may be silent."""
    left = _SILENCE if deadline is None else deadline - time.monotonic()
    if left <= 0:
        raise failure("deadline_exceeded", "the call has run out of time")
    return min(left, _SILENCE)


def _setting(given: str | None, variable: str) -> str:
    if value := given or os.environ.get(variable):
        return value.strip()
    raise failure("unauthenticated", f"{variable} is not set: set the variables that 'stet token create' prints")


def _address(url: str) -> tuple[str, int]:
    parts = urlsplit(url)
    if parts.scheme != "https" or not parts.hostname or not parts.port:
        raise failure("invalid_argument", f"invalid URL {url!r} in STET_API_URL: write https://HOST:PORT")
    return parts.hostname, parts.port


def _read(reply: http.client.HTTPResponse, size: int) -> bytes:
    if len(data := reply.read(size)) < size:
        raise http.client.IncompleteRead(data)
    return data


def _refusal(status: int, body: bytes) -> SandboxException:
    try:
        error = json.loads(body)
        return failure(error["code"], error.get("message", ""))
    except (ValueError, KeyError):
        return failure("unknown", f"status {status}: {body[:200].decode(errors='replace')}")
