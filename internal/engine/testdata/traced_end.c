// A child has ended while its parent traces it and has yet to wait. With "signal" a signal has ended it.
#include <sys/ptrace.h>

int main(int argc, char **argv) {
	int status, by_signal = !strcmp(argv[1], "signal");
	pid_t child = fork();
	if (!child) {
		CHECK(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0 && raise(SIGTERM) == 0);
		_exit(7);
	}
	CHECK(waitpid(child, &status, 0) == child && WIFSTOPPED(status));
	CHECK(ptrace(PTRACE_CONT, child, 0, by_signal ? SIGTERM : 0) == 0);
	CHECK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT) == 0);
	checkpoint();
	checkpoint();
	CHECK(waitpid(child, &status, WNOHANG) == child && status == (by_signal ? SIGTERM : 7 << 8));
	CHECK(waitpid(child, &status, WNOHANG) == -1 && errno == ECHILD);
}
