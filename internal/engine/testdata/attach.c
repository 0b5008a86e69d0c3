// A child attaches to its parent again and again, as a debugger does, until a line of input.
#include <sys/ptrace.h>

int main(void) {
	int status;
	pid_t parent = getpid();
	prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
	pid_t child = fork();
	if (!child) {
		dprintf(1, "running\n");
		while (poll(&(struct pollfd){0, POLLIN}, 1, 1) <= 0) {
			CHECK(ptrace(PTRACE_SEIZE, parent, 0, 0) == 0 && ptrace(PTRACE_INTERRUPT, parent, 0, 0) == 0);
			CHECK(waitpid(parent, 0, __WALL) == parent && ptrace(PTRACE_DETACH, parent, 0, 0) == 0);
		}
		_exit(0);
	}
	CHECK(waitpid(child, &status, 0) == child && status == 0);
}
