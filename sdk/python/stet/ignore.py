"""Reads a .dockerignore as the cluster does, so that hidden files never leave this machine."""

import codecs
import posixpath
import re
from dataclasses import dataclass

from .errors import failure

Matches = frozenset[int]
"""The places of the patterns that have matched a name, or a directory above it."""

_TOKEN = re.compile(r"\*\*/?|\\[\W_]|\[\^?(?:\\[\W_]|(?!\[:)[^\\\]*?])+\]|.", re.DOTALL)
_MEMBER = re.compile(r"(\\.|[^\\-])(?:-(\\.|[^\\-]))?", re.DOTALL)
_WILD = re.compile(r"[*?\[\]\\]")


@dataclass(frozen=True)
class _Pattern:
    text: str
    exception: bool
    expression: re.Pattern[str]


def _class(token: str) -> str:
    """Translates one such as [^a-z]."""
    negation = "^" if token[1] == "^" else ""
    members = token[1 + len(negation) : -1]
    if not members or _MEMBER.sub("", members):
        raise ValueError("a class of characters is not valid")
    ranges = ("-".join(re.escape(end[-1]) for end in ends if end) for ends in _MEMBER.findall(members))
    return f"[{negation}{''.join(ranges)}]"


def _translate(pattern: str) -> str:
    """Returns the regular expression that BuildKit's matcher makes of a pattern."""
    if not _WILD.search(pattern):
        return re.escape(pattern)
    if pattern.startswith("**") and not _WILD.search(pattern[2:]):
        return "(.*/)?" + re.escape(pattern[3:]) if pattern.startswith("**/") else ".*" + re.escape(pattern[2:])
    if pattern.endswith("**") and not _WILD.search(pattern[:-2]):
        return re.escape(pattern[:-2]) + ".*"
    parts = []
    for found in _TOKEN.finditer(pattern):
        if (token := found[0]) == "\\":
            raise ValueError("it has a backslash before a name: write / between directories")
        if token == "[":
            raise ValueError("a class of characters is not valid")
        if token.startswith("**"):
            parts.append(".*" if found.end() == len(pattern) else "(.*/)?")
        elif token.startswith("["):
            parts.append(_class(token))
        else:
            parts.append({"*": "[^/]*", "?": "[^/]", "^": "^"}.get(token, re.escape(token[-1])))
    return "".join(parts)


def _read(line: str) -> _Pattern:
    if "\ufffd" in line:
        raise ValueError("it is not UTF-8: save the file in that")
    exception = line.startswith("!")
    text = line.removeprefix("!").strip()
    if not text:
        raise ValueError("the exception has no pattern")
    text = posixpath.normpath(text).lstrip("/") or "/"
    return _Pattern(text, exception, re.compile(_translate(text)))


class Ignore:
    """A .dockerignore. It refuses a line that is no pattern."""

    def __init__(self, content: bytes) -> None:
        wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        text = content.decode("utf-16" if wide else "utf-8-sig", "replace")
        if "\0" in text:
            raise failure("invalid_argument", "the .dockerignore is not text: save it in UTF-8")
        self._patterns: list[_Pattern] = []
        # The CR in "Icon[\r]" ends no line.
        for number, line in enumerate(re.split(r"\r?\n|(?<!\[)\r|\r(?!\])", text), 1):
            if line.strip() and not line.startswith("#"):
                try:
                    self._patterns.append(_read(line.strip()))
                except (ValueError, re.error) as error:
                    raise failure("invalid_argument", f"line {number} of the .dockerignore, {line[:120]}: {error}") from None

    def judge(self, name: str, above: Matches) -> tuple[bool, Matches]:
        """Tells whether a name is hidden, given the matches of its directory, and returns its own."""
        hidden, matches = False, set(above)
        for place, pattern in enumerate(self._patterns):
            # As in BuildKit, a pattern that would change nothing is not tried, and so does not count for what is below.
            if place in above or (pattern.exception == hidden and pattern.expression.fullmatch(name)):
                hidden = not pattern.exception
                matches.add(place)
        return hidden, frozenset(matches)

    def may_show_under(self, directory: str) -> bool:
        """Tells whether an exception could bring back a file under a hidden directory."""
        starts = (re.split(r"[*?\[\\]", pattern.text)[0] for pattern in self._patterns if pattern.exception)
        return any(start.startswith(directory + "/") or (directory + "/").startswith(start) for start in starts)
