# Killing the shells ended a sandbox

**Found by** a model as tester: after `pkill -9 -f "sh -c"` or `kill -9 -1` as root, an E2B sandbox was not found, and its files were gone.

**Cause.** A sandbox's program was a shell that waited for ever, and an actor exits with its program. No trap covers `SIGKILL`.

**Fix.** For that exact command, `spec.NoProgram`, a worker starts no process. The actor has only init, which nothing inside it can kill. The engine needed no change to save and restore that.
It needs the cluster's version 7, since an older worker expects a program in every cut.

| Not chosen, by reasoning | Why |
|---|---|
| A field in the spec, or a new command | The packages for Python and TypeScript send the same script. They would have to know the cluster's version, and their released versions would keep the bug |
| Start the shell again when it ends | A process that comes back, for nothing |
| Hide its name | `kill -9 -1` needs none |

**Left.** A sandbox that was started before the upgrade keeps its shell until it is restarted.

**Test.** `TestProtocol` in `sdk/e2b` kills every process, and then saves, suspends, resumes and restarts the sandbox.
