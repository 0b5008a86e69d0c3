// A debugger holds its program at the start of a call, while job control counts that as stopped.
#include <sys/ptrace.h>

int main(void) {
	int status;
	pid_t parent = getpid(), child = fork();
	if (!child) _exit(kill(getpid(), SIGSTOP) || syscall(SYS_getppid) != parent);
	CHECK(waitpid(child, NULL, WUNTRACED) == child && !ptrace(PTRACE_SEIZE, child, 0, 0) && waitpid(child, NULL, 0) == child);
	CHECK(!ptrace(PTRACE_SYSCALL, child, 0, 0) && waitpid(child, NULL, 0) == child);
	CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n');
	CHECK(!kill(child, SIGCONT) && !ptrace(PTRACE_DETACH, child, 0, 0) && waitpid(child, &status, 0) == child && status == 0);
}
