"""Sandboxes that are saved as they run, and outlive their hosts.

Calls wait while a sandbox moves or fails over, and take effect once however often they are repeated.
"""

from .aio import AsyncCommandHandle, AsyncSandbox, AsyncWatchHandle
from .commands import Commands, ProcessInfo
from .connection import Connection
from .entries import EntryInfo, FileType, WriteEntry, WriteInfo
from .errors import (
    AuthenticationException,
    FileNotFoundException,
    InvalidArgumentException,
    NotFoundException,
    SandboxException,
    TimeoutException,
    UnsentException,
)
from .files import FileStream, Filesystem
from .handle import CommandExitException, CommandHandle, CommandResult
from .listing import SandboxInfo, SandboxPaginator, SandboxQuery, SandboxState
from .pty import Pty, PtySize
from .records import FeedRecord, read_feed
from .sandbox import Sandbox
from .secrets import Secret, SecretInfo
from .templates import Template, TemplateInfo
from .watch import FilesystemEvent, FilesystemEventType, WatchHandle

__all__ = [
    "AsyncCommandHandle",
    "AsyncSandbox",
    "AsyncWatchHandle",
    "AuthenticationException",
    "CommandExitException",
    "CommandHandle",
    "CommandResult",
    "Commands",
    "Connection",
    "EntryInfo",
    "FeedRecord",
    "FileNotFoundException",
    "FileStream",
    "FileType",
    "Filesystem",
    "FilesystemEvent",
    "FilesystemEventType",
    "InvalidArgumentException",
    "NotFoundException",
    "ProcessInfo",
    "Pty",
    "PtySize",
    "Sandbox",
    "SandboxException",
    "SandboxInfo",
    "SandboxPaginator",
    "SandboxQuery",
    "SandboxState",
    "Secret",
    "SecretInfo",
    "Template",
    "TemplateInfo",
    "TimeoutException",
    "UnsentException",
    "WatchHandle",
    "WriteEntry",
    "WriteInfo",
    "read_feed",
]
