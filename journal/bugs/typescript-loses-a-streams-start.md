# The TypeScript package wrote files short, hid lost output and kept refusing input

**Found by** a model as tester of the clients.

**How it showed.** `files.write(path, child.stdout)` made an empty file. A failed command did not say that output was missing. After one `sendStdin` in a pause, all later ones were refused.

**Cause.** `write` waited for other things before it took hold of the stream, which flowed meanwhile. The error of an exit lacked `truncated`, also in Python. Writes chained on the rejected one.

**Fix.** The stream is piped in the caller's tick. Both errors have `truncated`. A refusal fails only the writes that already wait.

**Cost.** None.

**Test.** The test of a flowing stream in `sdk/testdata/check.mts`.
