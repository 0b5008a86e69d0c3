"""Builds the package with the standard library alone, so that it installs without an index."""

import base64
import hashlib
import io
import re
import tarfile
import zipfile
from pathlib import Path

_PROJECT = dict(re.findall(r'^([\w-]+) = "(.*)"$', Path("pyproject.toml").read_text(), re.MULTILINE))
_STEM = f"{_PROJECT['name']}-{_PROJECT['version']}"
_SOURCES = [*sorted(Path("stet").glob("*.py")), Path("stet/py.typed")]
_METADATA = (
    f"Metadata-Version: 2.1\nName: {_PROJECT['name']}\nVersion: {_PROJECT['version']}\n"
    f"Summary: {_PROJECT['description']}\nRequires-Python: {_PROJECT['requires-python']}\n"
).encode()


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    """Writes the wheel and returns its name, as PEP 517 asks."""
    name, info = f"{_STEM}-py3-none-any.whl", f"{_STEM}.dist-info"
    files = {path.as_posix(): path.read_bytes() for path in _SOURCES}
    files[f"{info}/METADATA"] = _METADATA
    files[f"{info}/WHEEL"] = b"Wheel-Version: 1.0\nGenerator: stet\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    record = ""
    with zipfile.ZipFile(Path(wheel_directory, name), "w") as wheel:
        for path, data in files.items():
            wheel.writestr(path, data)
            digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
            record += f"{path},sha256={digest},{len(data)}\n"
        wheel.writestr(f"{info}/RECORD", f"{record}{info}/RECORD,,\n")
    return name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Writes the source archive and returns its name."""
    with tarfile.open(Path(sdist_directory, f"{_STEM}.tar.gz"), "w:gz") as archive:
        for path in [*map(Path, ["pyproject.toml", "backend.py", "README.md"]), *_SOURCES]:
            archive.add(path, f"{_STEM}/{path}")
        entry = tarfile.TarInfo(f"{_STEM}/PKG-INFO")
        entry.size = len(_METADATA)
        archive.addfile(entry, io.BytesIO(_METADATA))
    return f"{_STEM}.tar.gz"
