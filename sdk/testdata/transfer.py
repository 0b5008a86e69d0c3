"""Makes a transfer of one kind for each line of its input, which has a seed, a file in the sandbox and two files here. It answers with an empty line or the error."""

import http.client
import random
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stet import CommandResult, Sandbox, SandboxException

sandbox = Sandbox.connect("a")


def dawdle(_: object = None) -> None:
    if random.random() < 0.1:
        time.sleep(random.random() * 0.03)


def whole(result: CommandResult) -> bytes:
    if result.truncated:
        raise SandboxException("data_loss", "the start of the output is missing")
    return result.stdout.encode()


def upload(remote: str, data: bytes) -> bytes:
    sandbox.files.write(remote, data, gzip=random.random() < 0.3)
    return b""


def download(remote: str, _: bytes) -> bytes:
    pieces = []
    for piece in sandbox.files.read(remote, "stream", gzip=random.random() < 0.3):
        pieces.append(piece)
        dawdle()
    return b"".join(pieces)


def output(remote: str, _: bytes) -> bytes:
    return whole(sandbox.commands.run(["cat", remote], on_stdout=dawdle))


def echo(_: str, data: bytes) -> bytes:
    cat = sandbox.commands.run(["cat"], background=True, stdin=True)
    # After a failed write the readers are left behind, as the command may never end.
    pool = ThreadPoolExecutor()
    readers = [pool.submit(handle.wait, dawdle) for handle in (cat, sandbox.commands.connect(cat.id))]
    pool.shutdown(wait=False)
    for at in range(0, len(data), 300_001):
        cat.send_stdin(data[at : at + 300_001])
    cat.close_stdin()
    owned, watched = (whole(reader.result()) for reader in readers)
    return owned if owned == watched else owned + watched


def gateway(_: str, data: bytes) -> bytes:
    with urllib.request.urlopen(sandbox.get_url(8000), data) as reply:
        return bytes(reply.read())


transfer = {f.__name__: f for f in (upload, download, output, echo, gateway)}[sys.argv[1]]
print(flush=True)
for line in sys.stdin:
    seed, remote, source, target = line.split()
    random.seed(seed)
    try:
        Path(target).write_bytes(transfer(remote, Path(source).read_bytes()))
        print(flush=True)
    except (SandboxException, OSError, http.client.HTTPException) as error:
        print(repr(error), flush=True)
