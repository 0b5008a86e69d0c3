"""Counts in memory, in a file, through a child process and in a thread until its input ends."""
import concurrent.futures, os, subprocess, sys, time

pool = concurrent.futures.ThreadPoolExecutor(2)
stop = pool.submit(sys.stdin.read)
seen: list[str] = []
with open("log", "ab", buffering=0) as log:
    while not stop.done():
        n = pool.submit(lambda: len(seen) + 1).result()
        seen.append(str(n))
        log.write(b"x")
        assert os.path.getsize("log") == n
        if n % 8 == 0:
            assert subprocess.check_output(["echo", seen[-1]]) == b"%d\n" % n
        print("tick", flush=True)
        time.sleep(0.002)
