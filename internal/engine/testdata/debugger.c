// Until a line of input, attaches to a child as strace does, and starts one that asks to be traced, as gdb does.
#include <sys/ptrace.h>

int main(void) {
	int status;
	pid_t lasting = fork(), brief;
	if (!lasting) for (;;) pause();
	for (dprintf(1, "running\n"); poll(&(struct pollfd){0, POLLIN}, 1, 1) <= 0;) {
		CHECK(ptrace(PTRACE_SEIZE, lasting, 0, 0) == 0 && ptrace(PTRACE_INTERRUPT, lasting, 0, 0) == 0);
		CHECK(waitpid(lasting, 0, 0) == lasting && ptrace(PTRACE_DETACH, lasting, 0, 0) == 0);
		if (!(brief = vfork())) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) != 0);
		CHECK(waitpid(brief, &status, 0) == brief && status == 0);
	}
	kill(lasting, SIGKILL);
}
