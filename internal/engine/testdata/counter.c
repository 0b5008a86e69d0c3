// Something to debug: it counts beside a sleeping thread, and then waits for a file.
static volatile int total;

int twice(int n) { return 2 * n; }

static void count(int by) {
	total += by;
}

static void finish(void) {}

static void *idle(void *arg) {
	sigset_t all;
	sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0);
	for (;;) pause();
}

int main(void) {
	pthread_create(&(pthread_t){0}, 0, idle, 0);
	while (total < 50) count(1);
	dprintf(1, "waiting\n");
	while (access("go", F_OK)) usleep(1000);
	finish();
}
