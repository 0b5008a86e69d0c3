// Is a debugger whose stopped program has been killed, and that waits for it only after some restores.
// The program is its "child", has "threads" too, or is a "stranger" to which it has attached.
#include <sys/ptrace.h>

static int report[2];

static void *nap(void *unused) {
	pid_t tid = gettid();
	CHECK(write(report[1], &tid, sizeof tid) == sizeof tid);
	for (;;) pause();
	return unused;
}

static pid_t attach(void) {
	pid_t tid;
	CHECK(read(report[0], &tid, sizeof tid) == sizeof tid && ptrace(PTRACE_ATTACH, tid, 0, 0) == 0 && waitpid(tid, 0, __WALL) == tid);
	return tid;
}

int main(int argc, char **argv) {
	int threads = !strcmp(argv[1], "threads"), status;
	CHECK(pipe(report) == 0);
	if (!fork()) {
		if (!strcmp(argv[1], "stranger") && fork()) for (;;) pause();
		if (threads) CHECK(pthread_create(&(pthread_t){0}, 0, nap, 0) == 0);
		nap(0);
	}
	pid_t first = attach(), second = threads ? attach() : first, pid = first < second ? first : second;
	CHECK(kill(pid, SIGKILL) == 0 && waitid(P_PID, first + second - pid, &(siginfo_t){0}, WEXITED | WNOWAIT | __WALL) == 0);
	cut();
	for (int i = 0; i < 2; i++) checkpoint();
	for (pid_t ended = 0; ended != pid;) CHECK((ended = waitpid(-1, &status, __WALL | WNOHANG)) > 0 && WTERMSIG(status) == SIGKILL);
}
