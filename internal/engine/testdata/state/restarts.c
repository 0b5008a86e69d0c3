// Calls that the kernel had already restarted, and whose numbers it has dropped, go on after a restore.
#include <linux/futex.h>

static atomic_int tids[4], word;
static int wake[2];

static void *sleeper(void *arg) {
	struct timespec hour = {3600};
	long kind = (long)arg;
	tids[kind] = gettid();
	if (kind == 0) CHECK(poll(&(struct pollfd){wake[0], POLLIN}, 1, -1) == 1);
	if (kind == 1) CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &hour) == 0);
	if (kind == 2) syscall(SYS_nanosleep, &hour, 0);
	if (kind == 3) clock_nanosleep(CLOCK_MONOTONIC, 0, &hour, &hour);
	CHECK(kind < 2);
	return 0;
}

static void await_call(int kind, int want) {
	char path[64];
	for (int nr = -1; nr != want; usleep(1000)) {
		sprintf(path, "/proc/self/task/%d/syscall", tids[kind]);
		FILE *f = fopen(path, "r");
		if (f && fscanf(f, "%d", &nr) != 1) nr = -1;
		if (f) fclose(f);
	}
}

int main(void) {
	int calls[] = {SYS_poll, SYS_futex, SYS_nanosleep, SYS_clock_nanosleep};
	pthread_t t[4];
	CHECK(pipe(wake) == 0);
	for (long i = 0; i < 4; i++) pthread_create(&t[i], 0, sleeper, (void *)i), await_call(i, calls[i]);
	pid_t helper = fork();
	if (!helper) {
		char path[32], state = 0;
		sprintf(path, "/proc/%d/stat", getppid());
		kill(getppid(), SIGSTOP);
		for (FILE *f; state != 'T'; fclose(f)) CHECK((f = fopen(path, "r")) && fscanf(f, "%*d %*s %c", &state) == 1);
		_exit(kill(getppid(), SIGCONT));
	}
	CHECK(waitpid(helper, 0, 0) == helper);
	for (int i = 0; i < 4; i++) await_call(i, SYS_restart_syscall);
	checkpoint();
	for (int i = 0; i < 4; i++) await_call(i, calls[i]);
	CHECK(write(wake[1], "", 1) == 1 && syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1) == 1);
	pthread_join(t[0], 0), pthread_join(t[1], 0);
}
