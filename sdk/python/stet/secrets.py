"""Secrets, which egress nodes add to sandboxes' HTTPS requests."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime

from .connection import Connection, Message, moment, new_id
from .errors import NotFoundException, failure


@dataclass(frozen=True)
class SecretInfo:
    """A secret without its value, which no call returns."""

    name: str
    hosts: Sequence[str]
    version: int
    updated_at: datetime | None


def _info(s: Message) -> SecretInfo:
    return SecretInfo(s["name"], s.get("hosts", []), s["version"], moment(s.get("updated")))


class Secret:
    """The calls on a tenant's secrets. A sandbox's `inject` rules name one as ${NAME}."""

    @staticmethod
    def set(name: str, value: str, *, hosts: Sequence[str] = (), connection: Connection | None = None) -> SecretInfo:
        """Stores a value that can be sent only to the hosts. With none, a secret that exists keeps its own."""
        if isinstance(hosts, str) or not isinstance(value, str):
            raise failure("invalid_argument", "give the value as a string, and the hosts as a list")
        request = {"secret": name, "value": value, "hosts": [*hosts], "requestId": new_id()}
        return _info((connection or Connection()).call("SecretService/SetSecret", request))

    @staticmethod
    def list(*, connection: Connection | None = None) -> Sequence[SecretInfo]:
        """Describes all, in the order of their names."""
        return [_info(s) for s in (connection or Connection()).call("SecretService/ListSecrets", {}).get("secrets", [])]

    @staticmethod
    def delete(name: str, *, connection: Connection | None = None) -> bool:
        """Removes one, and tells whether there was any. The requests that need it are then refused."""
        try:
            (connection or Connection()).call("SecretService/RemoveSecret", {"secret": name, "requestId": new_id()})
        except NotFoundException:
            return False
        return True
