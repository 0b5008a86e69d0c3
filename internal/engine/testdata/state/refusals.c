// State that cannot be saved fails the cut by name, does no harm, and is no obstacle once it is gone.
static char stack[2][16384];

static int idle(void *arg) { for (;;) syscall(SYS_pause); }

// Its second thread keeps the table of its parent, which it leaves itself.
static int apart(void *arg) {
	CHECK(clone(idle, stack[1] + sizeof stack[1], CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_FILES, 0) > 0 && !unshare(CLONE_FILES));
	CHECK(write(*(int *)arg, "", 1) == 1);
	return idle(0);
}

int main(void) {
	pid_t child;
	if (!(child = fork())) { // Its two children share memory, and outlive it.
		setpgid(0, 0);
		for (int i = 0; i < 2; i++) clone(idle, stack[i] + sizeof stack[i], CLONE_VM | CLONE_PARENT | SIGCHLD, 0);
		_exit(0);
	}
	CHECK(waitpid(child, 0, 0) == child);
	refused("shares its memory");
	CHECK(kill(-child, SIGKILL) == 0 && wait(0) > 0 && wait(0) > 0);

	int ends[2];
	CHECK(pipe(ends) == 0 && (child = clone(apart, stack[0] + sizeof stack[0], CLONE_FILES | SIGCHLD, ends + 1)) > 0 && read(ends[0], &(char){0}, 1) == 1);
	refused("second descriptor table");
	CHECK(kill(child, SIGKILL) == 0 && wait(0) == child);
	checkpoint();
}
