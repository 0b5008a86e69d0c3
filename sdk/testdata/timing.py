"""Prints how many milliseconds each call takes, and checks its answer."""

import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from stet import Sandbox, SandboxQuery, read_feed

T = TypeVar("T")
inputs, durable = Path(sys.argv[1]), sys.argv[2] == "true"


def timed(name: str, call: Callable[[], T]) -> T:
    began = time.perf_counter()
    result = call()
    print(name, (time.perf_counter() - began) * 1000)
    return result


def back_up(source: Sandbox, suffix: str) -> None:
    timed(f"export{suffix}", lambda: source.export(inputs / "export"))
    imported = timed(f"import{suffix}", lambda: Sandbox.import_(inputs / "export"))
    assert imported.is_running() and imported.kill()


sandbox = timed("create", lambda: Sandbox.create(durable=durable, metadata={"k": "v"}))
for size, repeats in ("1KB", 9), ("200MB", 1):
    data = (inputs / size).read_bytes()
    for _ in range(repeats):
        timed(f"write-{size}", lambda: sandbox.files.write("f", data))
        assert timed(f"read-{size}", lambda: sandbox.files.read("f", "bytes")) == data
back_up(sandbox, "-200MB")
sandbox.files.remove("f")
for port in range(8000, 8009):
    assert port in timed("publish", lambda: sandbox.publish(port)).urls
    assert len(timed("list-labelled", lambda: [*Sandbox.list(query=SandboxQuery({"k": "v"}))])) == 1
    assert timed("inspect", sandbox.get_info).state == "running"
    assert timed("command", lambda: sandbox.commands.run(["echo", "hi"])).stdout == "hi\n"
output = timed("output-100MB", lambda: sandbox.commands.run(["sh", "-c", "yes 123456789 | head -c 100000000"]))
assert output.stdout == "123456789\n" * 10000000
sandbox.checkpoint()
timed("pause", sandbox.pause)
assert not sandbox.is_running()
timed("resume", sandbox.resume)
copy = timed("fork", sandbox.fork)
assert copy.is_running() and timed("kill", copy.kill)
back_up(sandbox, "")
assert timed("update", lambda: sandbox.update(memory_mb=2048)).state == "running"
timed("restart", sandbox.restart)
assert sandbox.is_running() and sandbox.kill()
copy = timed("template", lambda: Sandbox.from_template("template"))
last = [*read_feed()][-1].cursor
assert timed("feed", lambda: [*read_feed(last - 1)])[0].cursor == last and copy.kill()
