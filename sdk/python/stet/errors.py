"""The exceptions that calls raise."""


class SandboxException(Exception):
    """A call has failed. `code` is its Connect code, such as "not_found"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class NotFoundException(SandboxException):
    """There is no such sandbox, command or file."""


class FileNotFoundException(NotFoundException):
    """The sandbox has no such file or directory."""


class InvalidArgumentException(SandboxException):
    """The call cannot be honoured as it was made."""


class AuthenticationException(SandboxException):
    """The key is missing, unknown or revoked."""


class TimeoutException(SandboxException):
    """A command or a call has run out of time."""


class KilledException(NotFoundException, TimeoutException):
    """The sandbox has gone while a command was awaited. E2B's users catch that as a timeout."""


class UnsentException(SandboxException):
    """The sandbox has exited with `exit_code`, but the last bytes of connections that it had closed may not have arrived."""

    def __init__(self, name: str, exit_code: int) -> None:
        super().__init__("unsent", f"{name} has exited with code {exit_code}, but the last bytes of connections that it had closed may not have arrived")
        self.exit_code = exit_code


def failure(code: str, message: str) -> SandboxException:
    """Returns the exception for a Connect code."""
    kinds: dict[str, type[SandboxException]] = {
        "not_found": NotFoundException,
        "invalid_argument": InvalidArgumentException,
        "unauthenticated": AuthenticationException,
        "deadline_exceeded": TimeoutException,
    }
    return kinds.get(code, SandboxException)(code, message)
