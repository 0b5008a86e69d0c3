"""Answers each WebSocket message with the number of those that came before it, and the message."""

import asyncio

from websockets.asyncio.server import ServerConnection, serve


async def answer(connection: ServerConnection) -> None:
    count = 0
    async for message in connection:
        await connection.send(f"{count} {message!s}")
        count += 1


async def main() -> None:
    async with serve(answer, "127.0.0.1", 8000, backlog=1000) as server:
        await server.serve_forever()


asyncio.run(main())
