# sdk-11 and sdk-12: Python's waits ignored a cancellation and a timeout

**Found by** an independent tester of the clients.

**How it showed.**
- A program that had cancelled `AsyncCommandHandle.wait()` on a silent command never exited.
- `request_timeout=1` took 30 s while no controller took a connection.
- A background command that had ended within its `timeout` gave `TimeoutException` to a later `wait()`, and never its result.

**Cause.** The cancelled wait's thread stayed in `recv`, and Python joins such threads at exit. The deadline was first looked at after a connection was made. A wait that began after the deadline never asked whether the command had ended.

**Fix.** A cancellation breaks the wait's socket. If another wait had opened that, the thread notices within three seconds. Connecting keeps to the deadline. A command that the late `wait` does not have to kill gives its result.

**Cost.** None.

**Tests.** In `sdk/testdata/check.py`: `test_a_cancelled_wait_lets_its_program_exit`, `test_a_timeout_holds_while_no_controller_answers` and `test_a_command_that_has_ended_outlasts_its_timeout`. Each fails without the fix.

**Attempt to break it,** by an independent tester. Both first cases passed. A wait was cancelled over 100 times at random moments, half of them beside a steady wait and with a move: each result was exact, the steady handler had every line, and the program exited. Late waits gave the result of a command that had ended, and a timeout for one that ran, also when repeated. So did three threads that shared a handle. It held.
