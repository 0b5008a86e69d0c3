package spec

import "slices"

// idleScript waits on a pipe of its own for ever. The packages for Python and TypeScript have the same text.
const idleScript = `trap "" HUP INT QUIT TERM USR1 USR2; echo -n stet-keep >/proc/self/comm; while : | read _ <>/proc/self/fd/0; [ $? -gt 128 ]; do :; done`

// NoProgram returns the command of an actor that exists only for its users' commands, such as a sandbox. A worker starts no process for
// it, so nothing in the actor can end the actor. Until the cluster's version allows that, the command is run as it reads.
func NoProgram() []string { return []string{"/bin/sh", "-c", idleScript} }

// IsNoProgram reports whether a command is that of [NoProgram].
func IsNoProgram(args []string) bool { return slices.Equal(args, NoProgram()) }
