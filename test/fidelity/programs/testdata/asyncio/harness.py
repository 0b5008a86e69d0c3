import asyncio
import hashlib
import os
from asyncio.subprocess import PIPE


def epoch() -> str:
    with open("/run/stet/epoch") as file:
        return file.read()


async def tool() -> None:
    data = os.urandom(300_000)
    child = await asyncio.create_subprocess_shell("gzip -1 | gunzip | sha256sum", stdin=PIPE, stdout=PIPE)
    out, _ = await child.communicate(data)
    assert child.returncode == 0 and out.split()[0].decode() == hashlib.sha256(data).hexdigest()


async def overdue() -> None:
    child = await asyncio.create_subprocess_exec("sleep", "1000")
    await asyncio.sleep(0.05)
    child.kill()
    assert await child.wait() == -9


async def reverse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write((await reader.read())[::-1])
    writer.close()


async def call() -> None:
    reader, writer = await asyncio.open_connection("localhost", 8000)
    data = os.urandom(50_000)
    writer.write(data)
    writer.write_eof()
    assert await reader.read() == data[::-1]
    writer.close()


async def converse(answered: asyncio.Event) -> None:
    while True:
        began = epoch()
        try:
            reader, writer = await asyncio.open_connection("model.test", 7)
            while True:
                data = os.urandom(2000)
                writer.write(data)
                assert await reader.readexactly(len(data)) == data
                answered.set()
                await asyncio.sleep(0.01)
        except (OSError, EOFError):
            assert epoch() != began, "the connection broke, and not by a restore"


async def main() -> None:
    await asyncio.start_server(reverse, "127.0.0.1", 8000)
    answered, lap = asyncio.Event(), 0
    async with asyncio.TaskGroup() as group:
        conversation = group.create_task(converse(answered))
        while not os.path.exists("stop"):
            answered.clear()
            await asyncio.gather(answered.wait(), overdue(), *(tool() for _ in range(4)), *(call() for _ in range(20)))
            lap += 1
            print("lap", lap, flush=True)
            await asyncio.sleep(0.1)
        conversation.cancel()


asyncio.run(main())
