import hashlib
import os
import time

from jupyter_client.manager import start_new_kernel  # type: ignore

os.environ["PYDEVD_DISABLE_FILE_VALIDATION"] = "1"
manager, client = start_new_kernel(startup_timeout=300)


def run(code: str) -> str:
    text: list[str] = []
    reply = client.execute_interactive(code, timeout=300, output_hook=lambda m: text.append(m["content"].get("text", "")))
    assert reply["content"]["status"] == "ok", reply
    return "".join(text).strip()


# The kernel gives up on a flush after 10 s, and the pressure step stops it for longer.
run("import sys; sys.stdout.flush_timeout = sys.stderr.flush_timeout = 300")
run("import hashlib; chain = b''; data = bytearray(30 << 20)")
chain, data, lap = b"", bytearray(30 << 20), 0
while not os.path.exists("stop"):
    lap += 1
    for i in range(10):
        step = f"chain = hashlib.sha256(chain).digest(); at = {(lap * 10 + i) % 300} * 100000; data[at:at + 96000] = chain * 3000"
        model = {"hashlib": hashlib, "chain": chain, "data": data}
        exec(step, model)
        chain = hashlib.sha256(chain).digest()
        assert run(step + "; print(chain.hex())") == chain.hex()
    assert run("print(hashlib.sha1(data).hexdigest())") == hashlib.sha1(data).hexdigest()
    assert run(f"!echo {lap}") == str(lap)  # A shell on a terminal of its own.
    assert manager.is_alive()
    print("lap", lap, flush=True)
    time.sleep(0.2)
client.stop_channels()
manager.shutdown_kernel()
