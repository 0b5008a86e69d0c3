// A process that stopped as it left execve is saved, and stays stopped.
#include <sys/ptrace.h>

int main(int argc, char **argv) {
	int status;
	if (argc > 1) return 9;
	pid_t child = fork();
	if (!child) {
		CHECK(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0);
		execl(argv[0], argv[0], "exit", NULL);
		_exit(1);
	}
	CHECK(waitpid(child, &status, 0) == child && ptrace(PTRACE_DETACH, child, 0, SIGSTOP) == 0);
	CHECK(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
	checkpoint();
	CHECK(waitpid(child, &status, WNOHANG) == 0 && kill(child, SIGCONT) == 0);
	CHECK(waitpid(child, &status, 0) == child && status == 9 << 8);
}
