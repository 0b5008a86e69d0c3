// A tree that never rests. Each worker loops over one way to make and end tasks, and
// checks every outcome. On a line of input they all finish, and it prints their rounds.
#include <spawn.h>

static struct { atomic_int stop; atomic_long rounds[16]; } *shared;
static char *self;
static atomic_long handled;

static void reap(pid_t pid, int want) {
	int status;
	CHECK(pid > 0 && waitpid(pid, &status, 0) == pid);
	CHECK(status == want);
}

static void *echo(void *arg) { return arg; }
static void *idle(void *arg) { for (;;) pause(); }
static void *execute(void *arg) { execl(self, self, "exit", NULL); _exit(1); }
static void *leave(void *arg) { usleep(100); _exit(9); }
static void count(int sig) { handled++; }

static void round_of(int kind, long n) {
	pid_t pid;
	pthread_t t[4];
	void *result;
	int ends[2];
	long got;
	switch (kind) {
	case 0: // Fork and exit.
		if (!(pid = fork())) _exit(n & 127);
		return reap(pid, (n & 127) << 8);
	case 1: // Vfork and exec.
		CHECK(posix_spawn(&pid, self, 0, 0, (char *[]){self, "exit", 0}, environ) == 0);
		return reap(pid, 9 << 8);
	case 2: // Threads.
		for (long i = 0; i < 4; i++) CHECK(pthread_create(&t[i], 0, echo, (void *)(n + i)) == 0);
		for (long i = 0; i < 4; i++) CHECK(pthread_join(t[i], &result) == 0 && result == (void *)(n + i));
		return;
	case 3: // An exec or an exit by a later thread, with the first one alive or not.
		if (!(pid = fork())) {
			pthread_create(&t[0], 0, idle, 0);
			pthread_create(&t[1], 0, n & 1 ? execute : leave, 0);
			if (n & 2) syscall(SYS_exit, 0);
			idle(0);
		}
		return reap(pid, 9 << 8);
	case 4: // An orphan in a session without a leader.
		CHECK(pipe(ends) == 0);
		if (!(pid = fork())) {
			setsid();
			if (!fork()) CHECK(write(ends[1], &n, sizeof n) == sizeof n);
			_exit(0);
		}
		reap(pid, 0);
		CHECK(close(ends[1]) == 0 && read(ends[0], &got, sizeof got) == sizeof got && got == n && close(ends[0]) == 0);
		return;
	case 5: // Stop, continue and kill.
		if (!(pid = fork())) idle(0);
		int status;
		CHECK(kill(pid, SIGSTOP) == 0 && waitpid(pid, &status, WUNTRACED) == pid && WIFSTOPPED(status));
		CHECK(kill(pid, SIGCONT) == 0 && waitpid(pid, &status, WCONTINUED) == pid && WIFCONTINUED(status));
		CHECK(kill(pid, SIGKILL) == 0);
		return reap(pid, SIGKILL);
	case 6: // Signals, each handled exactly once.
		signal(SIGRTMIN, count);
		CHECK(raise(SIGRTMIN) == 0 && handled == n + 1);
		if (n % 64 == 0) usleep(50);
	}
}

int main(int argc, char **argv) {
	enum { KINDS = 7 };
	if (argc > 1) return 9;
	self = argv[0];
	shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	pid_t workers[KINDS];
	for (int kind = 0; kind < KINDS; kind++)
		if (!(workers[kind] = fork())) {
			for (long n = 0; !shared->stop || n < 10; n++) {
				round_of(kind, n);
				CHECK(shared->rounds[kind]++ == n);
			}
			_exit(0);
		}
	dprintf(1, "running\n");
	CHECK(getchar() == '\n');
	shared->stop = 1;
	for (int kind = 0; kind < KINDS; kind++) reap(workers[kind], 0), dprintf(1, "%ld ", (long)shared->rounds[kind]);
	dprintf(1, "rounds\n");
}
