"""Terminals inside a sandbox."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass

from .commands import Commands, start_request
from .handle import CommandHandle

_SHELL = ["sh", "-c", "command -v bash >/dev/null && exec bash -i; exec sh -i"]


@dataclass(frozen=True)
class PtySize:
    """A terminal's size in characters."""

    rows: int
    cols: int


class Pty:
    """The terminals of one sandbox. Each is a command, and outlives moves and failovers as they do."""

    def __init__(self, commands: Commands) -> None:
        self._commands = commands
        self.connect, self.kill, self.send_stdin = commands.connect, commands.kill, commands.send_stdin

    def create(self, size: PtySize, *, user: str = "", cwd: str = "", envs: Mapping[str, str] | None = None) -> CommandHandle:
        """Starts a shell on a new terminal. Read its output with `wait(on_pty=...)`."""
        start = start_request(_SHELL, {"TERM": "xterm-256color", **(envs or {})}, cwd, user)
        calls = self._commands.calls
        return CommandHandle(calls, calls.call("StartCommand", {**start, "terminal": vars(size)}), owner=True)

    def resize(self, pid: int | str, size: PtySize) -> None:
        """Changes a terminal's size."""
        self._commands.calls.call("WriteCommand", {"id": self.connect(pid).id, "resize": vars(size)})
