package names

// One of these may come before the pid that a finisher is given. Without any, the process was killed some time ago.
const (
	// AfterRestart says that it ran until a restart, and that no program runs yet.
	AfterRestart = "+"
	// AfterKill says that it has just been killed, and that nobody has been told so.
	AfterKill = "="
	// Beside says that it is a copy which still runs. Only its renames are made. The result is ENOENT unless it has begun them.
	Beside = "?"
)
