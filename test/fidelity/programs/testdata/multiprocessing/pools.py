import hashlib
import multiprocessing
import os
import time
from multiprocessing import shared_memory


def digest(block: bytes) -> bytes:
    return hashlib.sha256(block).digest()


def count(counter, name: str, slot: int, queue) -> None:
    memory = shared_memory.SharedMemory(name)
    for _ in range(200):
        with counter.get_lock():
            counter.value += 1
    memory.buf[slot << 20] = (memory.buf[slot << 20] + 1) % 256
    memory.close()
    queue.put(slot)


def main() -> None:
    contexts = [multiprocessing.get_context(method) for method in ("fork", "forkserver", "spawn")]
    pools = [context.Pool(2) for context in contexts[1:]]
    counter, memory = contexts[2].Value("q", 0), shared_memory.SharedMemory(create=True, size=3 << 20)
    queue, lap = contexts[2].Manager().Queue(), 0
    while not os.path.exists("stop"):
        lap += 1
        children = [c.Process(target=count, args=(counter, memory.name, i, queue)) for i, c in enumerate(contexts)]  # type: ignore
        for child in children:
            child.start()
        blocks = [os.urandom(100_000) for _ in range(40)]
        for pool in pools:
            assert pool.map(digest, blocks) == list(map(digest, blocks))
        for child in children:
            child.join()
            assert child.exitcode == 0
        assert sorted(queue.get() for _ in children) == [0, 1, 2] and queue.empty()
        assert counter.value == lap * 600 and all(memory.buf[i << 20] == lap % 256 for i in range(3))  # type: ignore
        # Only now: a pool's thread that replaces a process would race with join for exit codes.
        with contexts[1].Pool(2, maxtasksperchild=1) as pool:
            assert pool.map(digest, blocks, chunksize=10) == list(map(digest, blocks))
        print("lap", lap, flush=True)
        time.sleep(0.3)
    memory.unlink()


if __name__ == "__main__":
    main()
