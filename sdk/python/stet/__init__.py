"""Sandboxes that are saved as they run, and outlive their hosts.

Calls wait while a sandbox moves or fails over, and take effect once however often they are repeated.
"""

from .commands import CommandExitException, CommandHandle, CommandResult, Commands, ProcessInfo
from .connection import Connection
from .errors import AuthenticationException, NotFoundException, SandboxException, TimeoutException
from .files import EntryInfo, Filesystem
from .sandbox import Sandbox, SandboxInfo

__all__ = [
    "AuthenticationException",
    "CommandExitException",
    "CommandHandle",
    "CommandResult",
    "Commands",
    "Connection",
    "EntryInfo",
    "Filesystem",
    "NotFoundException",
    "ProcessInfo",
    "Sandbox",
    "SandboxException",
    "SandboxInfo",
    "TimeoutException",
]
