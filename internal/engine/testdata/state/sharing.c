// What a child shares with its parent stays shared, and it still hears of the death of the thread that forked it.
static atomic_int turn, opened, forked;
static char stack[65536] __attribute__((aligned(16)));
static int go[2];

static int sharer(void *arg) {
	while (!turn) syscall(SYS_sched_yield);
	syscall(SYS_chdir, "/tmp");
	syscall(SYS_rt_sigaction, SIGUSR1, (long[4]){(long)SIG_IGN}, 0, 8);
	opened = syscall(SYS_dup, 1);
	return 0;
}

static void *forker(void *arg) {
	int ready[2];
	char c;
	CHECK(pipe(ready) == 0);
	pid_t pid = fork();
	if (!pid) {
		CHECK(prctl(PR_SET_PDEATHSIG, SIGTERM) == 0 && write(ready[1], "", 1) == 1);
		for (;;) pause();
	}
	CHECK(read(ready[0], &c, 1) == 1);
	forked = pid;
	CHECK(read(go[0], &c, 1) == 1);
	return 0;
}

int main(void) {
	char dir[16];
	int status;
	pthread_t t;
	CHECK(pipe(go) == 0 && pthread_create(&t, 0, forker, 0) == 0);
	while (!forked) usleep(500);
	pid_t pid = clone(sharer, stack + sizeof stack, CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | SIGCHLD, 0);
	CHECK(pid > 0);
	checkpoint();
	turn = 1;
	CHECK(waitpid(pid, &status, 0) == pid && status == 0);
	CHECK(opened > 2 && fcntl(opened, F_GETFD) == 0 && strcmp(getcwd(dir, sizeof dir), "/tmp") == 0 && signal(SIGUSR1, SIG_DFL) == SIG_IGN);
	CHECK(write(go[1], "", 1) == 1 && waitpid(forked, &status, 0) == forked && WTERMSIG(status) == SIGTERM);
}
