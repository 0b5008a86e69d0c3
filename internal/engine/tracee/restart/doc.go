// Package restart hides a stop from the system call that it has interrupted. It works on a stopped thread's registers
// and memory, and makes no ptrace request. Start at [Thread.Hide].
//
//   - timeout.go restarts a wait with the time that it had left. tag.go keeps that deadline, and nap.go finds out when the wait began.
//   - transfer.go works out what is left of a read or write that ended short. continuation.go has the thread make that,
//     gate.go keeps its stack fit for unwinding, and identity.go checks that its descriptor still names its file.
//   - remainder.go undoes what the kernel writes when it interrupts a nanosleep.
//   - sleep.go tells what a stop would do to a thread that is left asleep.
//
// Tags, and the continuation's code and records, are saved with a process. So their layout may not change.
package restart

import "encoding/binary"

var le = binary.LittleEndian
