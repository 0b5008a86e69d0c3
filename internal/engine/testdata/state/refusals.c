// State that cannot be saved fails the cut by name, does no harm, and is no obstacle once it is gone.
static pthread_barrier_t gate;

static void *companion(void *arg) {
	pthread_barrier_wait(&gate);
	pthread_barrier_wait(&gate);
	return 0;
}

static void *apart(void *arg) {
	pthread_t t;
	CHECK(!unshare(CLONE_FILES) && !pthread_create(&t, 0, companion, 0) && !pthread_join(t, 0));
	return 0;
}

static int idle(void *arg) { for (;;) syscall(SYS_pause); }

int main(void) {
	pid_t child;
	static char stack[2][16384];
	if (!(child = fork())) { // Its two children share memory, and outlive it.
		setpgid(0, 0);
		for (int i = 0; i < 2; i++) clone(idle, stack[i] + sizeof stack[i], CLONE_VM | CLONE_PARENT | SIGCHLD, 0);
		_exit(0);
	}
	CHECK(waitpid(child, 0, 0) == child);
	refused("shares its memory");
	CHECK(kill(-child, SIGKILL) == 0 && wait(0) > 0 && wait(0) > 0);

	pthread_t t;
	pthread_barrier_init(&gate, 0, 2);
	pthread_create(&t, 0, apart, 0);
	pthread_barrier_wait(&gate);
	refused("second descriptor table");
	pthread_barrier_wait(&gate);
	pthread_join(t, 0);
	checkpoint();
}
