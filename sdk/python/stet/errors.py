"""The exceptions that calls raise."""


class SandboxException(Exception):
    """A call has failed. `code` is its Connect code, such as "not_found"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class NotFoundException(SandboxException):
    """There is no such sandbox, command or file."""


class AuthenticationException(SandboxException):
    """The key is missing, unknown or revoked."""


class TimeoutException(SandboxException):
    """A command or a call has run out of time."""


def failure(code: str, message: str) -> SandboxException:
    """Returns the exception for a Connect code."""
    kinds: dict[str, type[SandboxException]] = {
        "not_found": NotFoundException,
        "unauthenticated": AuthenticationException,
        "deadline_exceeded": TimeoutException,
    }
    return kinds.get(code, SandboxException)(code, message)
