// A traced process that has two users' ids, and no right to set them again, is refused. It comes to no harm, and is saved once it has one.
#include <sys/ptrace.h>

int main(void) {
	int status;
	pid_t child = fork();
	if (!child) {
		CHECK(!ptrace(PTRACE_TRACEME, 0, 0, 0) && !setresuid(1, 2, 2) && !raise(SIGUSR1) && getuid() == 1 && geteuid() == 2);
		_exit(setresuid(1, 1, 1) || raise(SIGUSR1));
	}
	CHECK(wait(&status) == child && WIFSTOPPED(status));
	refused("could not set them again");
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0) && wait(&status) == child && WIFSTOPPED(status));
	checkpoint();
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0) && wait(&status) == child && status == 0);
}
