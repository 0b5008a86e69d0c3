// A call that waits under a mask of its own neither fails for a signal that it blocks, nor misses one that it lets in.
static atomic_int handled[NSIG], tid;
static void count(int sig) { handled[sig]++; }

static void *wait_masked(void *arg) {
	sigset_t outside, inside;
	sigemptyset(&outside), sigaddset(&outside, SIGUSR2);
	sigemptyset(&inside), sigaddset(&inside, SIGUSR1);
	pthread_sigmask(SIG_SETMASK, &outside, 0);
	tid = gettid();
	CHECK(ppoll(0, 0, 0, &inside) == -1 && errno == EINTR);
	CHECK(handled[SIGUSR1] == 1 && handled[SIGUSR2] == 1);
	CHECK(pthread_sigmask(SIG_SETMASK, 0, &inside) == 0 && sigismember(&inside, SIGUSR2) && !sigismember(&inside, SIGUSR1));
	return 0;
}

static void await_sleep(void) {
	char path[64];
	for (int nr = 0; nr != SYS_ppoll; usleep(1000)) {
		sprintf(path, "/proc/self/task/%d/syscall", tid);
		FILE *f = fopen(path, "r");
		if (f && fscanf(f, "%d", &nr) != 1) nr = 0;
		if (f) fclose(f);
	}
}

int main(void) {
	pthread_t t;
	signal(SIGUSR1, count), signal(SIGUSR2, count);
	pthread_create(&t, 0, wait_masked, 0);
	await_sleep();
	pthread_kill(t, SIGUSR1);
	checkpoint();
	await_sleep();
	pthread_kill(t, SIGUSR2);
	pthread_join(t, 0);
}
