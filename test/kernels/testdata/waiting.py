"""An agent that holds so many MiB, and mostly waits. Each lap changes a few pages. The file "wake" has it check and rewrite them all."""
import mmap, os, random, sys, time

PAGE, STAMP = 4096, 4
pages = int(sys.argv[1]) * 256
heap = mmap.mmap(-1, pages * PAGE, mmap.MAP_PRIVATE)
stamps = [bytearray(pages) for _ in range(STAMP)]


def each_block(visit):
    for first in range(0, pages, 256):
        for i, stamp in enumerate(stamps):
            visit(slice(first * PAGE + i, (first + 256) * PAGE, PAGE), stamp, slice(first, first + 256))


def renew(places, stamp, block):
    if lap and heap[places] != stamp[block]:
        sys.exit("its memory is wrong")
    heap[places] = stamp[block] = os.urandom(256)


def check(places, stamp, block):
    if heap[places] != stamp[block]:
        sys.exit("its memory is wrong")


lap = 0
each_block(renew)
while not os.path.exists("stop"):
    if os.path.exists("wake"):
        each_block(renew)
        os.remove("wake")
        print("woke", flush=True)
    for n in random.sample(range(pages), 8):
        check(slice(n * PAGE, n * PAGE + 1), stamps[0], slice(n, n + 1))
        heap[n * PAGE] = stamps[0][n] = random.randrange(256)
    lap += 1
    print("lap", lap, flush=True)
    time.sleep(5)
each_block(check)
