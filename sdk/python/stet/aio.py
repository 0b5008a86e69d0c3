"""The same calls for asyncio. Each runs in a thread of its own, so a slow one holds up no other.

Cancelling `commands.run` kills the command, or keeps it from starting. Any other call that is cancelled may still take effect.
"""

from __future__ import annotations

import asyncio
import builtins
import functools
import inspect
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, Literal, ParamSpec, TypeVar, overload

from .commands import Commands, start_request
from .connection import Cancellation, Connection
from .errors import FileNotFoundException, SandboxException
from .files import FileStream, Filesystem
from .handle import CommandHandle, CommandResult
from .listing import SandboxInfo, SandboxQuery
from .pty import Pty
from .sandbox import Sandbox
from .watch import FilesystemEvent, WatchHandle

_P = ParamSpec("_P")
_T = TypeVar("_T")
_U = TypeVar("_U")
# A handler may be a plain function or a coroutine function. It runs in the event loop.
Handler = Callable[[_T], object]

_threads = ThreadPoolExecutor(max_workers=10_000, thread_name_prefix="stet")
_WATCH_EVERY = 0.25
# After these codes a sandbox is out of reach for good.
_FINAL = ("not_found", "unauthenticated")
_log = logging.getLogger("stet")


def _wrapping(call: Callable[_P, _T], wrap: Callable[[_T], _U]) -> Callable[_P, Coroutine[Any, Any, _U]]:
    @functools.wraps(call)
    async def run(*args: _P.args, **options: _P.kwargs) -> _U:
        return wrap(await asyncio.wrap_future(_threads.submit(call, *args, **options)))

    return run


def _threaded(call: Callable[_P, _T]) -> Callable[_P, Coroutine[Any, Any, _T]]:
    return _wrapping(call, lambda result: result)


async def _handle(handler: Handler[_T], value: _T) -> None:
    result = handler(value)
    if inspect.isawaitable(result):
        await result


def _in_loop(handler: Handler[_T] | None) -> Handler[_T] | None:
    if handler is None:
        return None
    given, loop = handler, asyncio.get_running_loop()
    return lambda value: asyncio.run_coroutine_threadsafe(_handle(given, value), loop).result()


class AsyncCommandHandle:
    """A command that has been started. See CommandHandle."""

    def __init__(self, handle: CommandHandle) -> None:
        self._handle, self.id, self.pid = handle, handle.id, handle.pid
        self.kill, self.disconnect = _threaded(handle.kill), _threaded(handle.disconnect)
        self.send_stdin, self.close_stdin = _threaded(handle.send_stdin), _threaded(handle.close_stdin)

    async def wait(
        self, on_stdout: Handler[str] | None = None, on_stderr: Handler[str] | None = None, timeout: float | None = None, on_pty: Handler[bytes] | None = None
    ) -> CommandResult:
        """Returns once the command has ended, or raises CommandExitException."""
        reader = self._handle.reader(_in_loop(on_stdout), _in_loop(on_stderr), timeout)
        follow, cancellation = functools.partial(self._handle.follow, reader, _in_loop(on_pty)), Cancellation()
        try:
            return (await _threaded(lambda: cancellation.run(follow))()).checked()
        except asyncio.CancelledError:
            self._handle.drop(reader)
            cancellation.cancel()
            raise


class AsyncCommands:
    """The commands of one sandbox. See Commands."""

    def __init__(self, commands: Commands) -> None:
        self._commands, self.connect = commands, _wrapping(commands.connect, AsyncCommandHandle)
        self.list, self.kill, self.send_stdin = _threaded(commands.list), _threaded(commands.kill), _threaded(commands.send_stdin)

    @overload
    async def run(self, cmd: str | Sequence[str], background: Literal[False] = False, **options: Any) -> CommandResult: ...

    @overload
    async def run(self, cmd: str | Sequence[str], background: Literal[True], **options: Any) -> AsyncCommandHandle: ...

    async def run(self, cmd: str | Sequence[str], background: bool = False, **options: Any) -> CommandResult | AsyncCommandHandle:
        """Takes the options of Commands.run."""
        return await self._run(cmd, background, **options)

    async def _run(
        self,
        cmd: str | Sequence[str],
        background: bool,
        envs: Mapping[str, str] | None = None,
        cwd: str = "",
        user: str = "",
        on_stdout: Handler[str] | None = None,
        on_stderr: Handler[str] | None = None,
        timeout: float | None = None,
        stdin: bool = False,
    ) -> CommandResult | AsyncCommandHandle:
        start, cancellation = start_request(cmd, envs, cwd, user), Cancellation()
        run = functools.partial(self._commands.start, start, background, _in_loop(on_stdout), _in_loop(on_stderr), timeout, stdin)
        try:
            result = await _threaded(lambda: cancellation.run(run))()
        except asyncio.CancelledError:
            cancellation.cancel()
            await asyncio.shield(asyncio.wrap_future(_threads.submit(self._commands.call_off, start)))
            raise
        return AsyncCommandHandle(result) if isinstance(result, CommandHandle) else result


class AsyncPty:
    """The terminals of one sandbox. See Pty."""

    def __init__(self, pty: Pty) -> None:
        self.create, self.connect = _wrapping(pty.create, AsyncCommandHandle), _wrapping(pty.connect, AsyncCommandHandle)
        self.kill, self.send_stdin, self.resize = _threaded(pty.kill), _threaded(pty.send_stdin), _threaded(pty.resize)


class AsyncWatchHandle:
    """A watch that passes each change to a handler. If it cannot look, as during a pause, it logs a warning and keeps trying."""

    def __init__(self, watch: WatchHandle, on_event: Handler[FilesystemEvent]) -> None:
        self._stopping = asyncio.Event()
        self._task = asyncio.create_task(self._run(watch, on_event))

    async def _run(self, watch: WatchHandle, on_event: Handler[FilesystemEvent]) -> None:
        last = blind = False
        while not last:
            await asyncio.sleep(_WATCH_EVERY)
            last = self._stopping.is_set()
            try:
                events, blind = await _threaded(watch.get_new_events)(), False
            except SandboxException as error:
                if not blind:
                    _log.warning("cannot look at a watched directory: %s", error)
                if last or error.code in _FINAL and not isinstance(error, FileNotFoundException):
                    raise
                events, blind = [], True
            for event in events:
                await _handle(on_event, event)

    async def stop(self) -> None:
        """Passes on the changes so far and ends the watch. It raises what has ended it before."""
        self._stopping.set()
        await self._task


async def _pieces(stream: FileStream) -> AsyncIterator[bytes]:
    pieces = iter(stream)
    with stream:
        while piece := await _threaded(lambda: next(pieces, b""))():
            yield piece


class AsyncFilesystem:
    """The files of one sandbox. See Filesystem."""

    def __init__(self, files: Filesystem) -> None:
        self._files = files
        self.write, self.write_files, self.list = _threaded(files.write), _threaded(files.write_files), _threaded(files.list)
        self.get_info, self.exists, self.make_dir = _threaded(files.get_info), _threaded(files.exists), _threaded(files.make_dir)
        self.rename, self.remove = _threaded(files.rename), _threaded(files.remove)

    @overload
    async def read(self, path: str, format: Literal["text"] = "text", *, gzip: bool = False) -> str: ...

    @overload
    async def read(self, path: str, format: Literal["bytes"], *, gzip: bool = False) -> bytes: ...

    @overload
    async def read(self, path: str, format: Literal["stream"], *, gzip: bool = False) -> AsyncIterator[bytes]: ...

    async def read(self, path: str, format: Any = "text", *, gzip: bool = False) -> str | bytes | AsyncIterator[bytes]:
        """Returns a file's contents."""
        read: Callable[..., Any] = self._files.read
        contents: str | bytes | FileStream = await _threaded(read)(path, format, gzip=gzip)
        return _pieces(contents) if isinstance(contents, FileStream) else contents

    async def watch_dir(self, path: str, on_event: Handler[FilesystemEvent], **options: bool) -> AsyncWatchHandle:
        """Takes the options of Filesystem.watch_dir, and looks four times a second."""
        return AsyncWatchHandle(await _threaded(lambda: self._files.watch_dir(path, **options))(), on_event)


class _Maker(Generic[_P]):
    """A class method of Sandbox as one of AsyncSandbox."""

    def __init__(self, make: Callable[_P, Sandbox]) -> None:
        self._make = make

    def __get__(self, _: object, owner: type[AsyncSandbox]) -> Callable[_P, Awaitable[AsyncSandbox]]:
        return _wrapping(self._make, owner)


class AsyncSandbox:
    """See Sandbox. Leaving an `async with` block kills it."""

    create, from_template, connect = _Maker(Sandbox.create), _Maker(Sandbox.from_template), _Maker(Sandbox.connect)
    import_ = _Maker(Sandbox.import_)

    def __init__(self, sandbox: Sandbox) -> None:
        """Use `create` or `connect`."""
        self._sandbox, self.sandbox_id = sandbox, sandbox.sandbox_id
        self.commands, self.files, self.pty = AsyncCommands(sandbox.commands), AsyncFilesystem(sandbox.files), AsyncPty(sandbox.pty)
        self.get_info, self.is_running, self.set_timeout = _threaded(sandbox.get_info), _threaded(sandbox.is_running), _threaded(sandbox.set_timeout)
        self.get_url, self.get_origin, self.get_host = _threaded(sandbox.get_url), _threaded(sandbox.get_origin), _threaded(sandbox.get_host)
        self.publish, self.checkpoint, self.rollback = _threaded(sandbox.publish), _threaded(sandbox.checkpoint), _threaded(sandbox.rollback)
        self.pause, self.resume, self.kill = _threaded(sandbox.pause), _threaded(sandbox.resume), _threaded(sandbox.kill)
        self.update, self.restart = _threaded(sandbox.update), _threaded(sandbox.restart)
        self.export = _threaded(sandbox.export)
        self.fork: Callable[..., Awaitable[AsyncSandbox]] = _wrapping(sandbox.fork, AsyncSandbox)

    async def wait(self) -> int:
        """See Sandbox.wait. Cancelling ends only the wait."""
        cancellation = Cancellation()
        try:
            return await _threaded(lambda: cancellation.run(self._sandbox.wait))()
        finally:
            cancellation.cancel()

    @staticmethod
    async def list(connection: Connection | None = None, *, query: SandboxQuery | None = None) -> builtins.list[SandboxInfo]:
        """Returns all the sandboxes that Sandbox.list gives."""
        return await _threaded(lambda: [*Sandbox.list(connection, query=query)])()

    async def __aenter__(self) -> AsyncSandbox:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.kill()
