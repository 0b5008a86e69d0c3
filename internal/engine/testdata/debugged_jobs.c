// Stories of job control under a debugger. argv[2] says whether that attaches as gdb does, or seizes as strace does.
#include <sys/ptrace.h>

static int seizes, to_child[2];
static pid_t child;

static int next(void) {
	int status;
	CHECK(waitpid(child, &status, __WALL) == child);
	return status;
}

static int resume(int sig) {
	CHECK(!ptrace(PTRACE_CONT, child, 0, sig));
	return next();
}

static void expect_job_stop(int status) {
	siginfo_t info;
	CHECK(WSTOPSIG(status) == SIGSTOP && (seizes ? status >> 16 == PTRACE_EVENT_STOP : ptrace(PTRACE_GETSIGINFO, child, 0, &info) && errno == EINVAL));
}

static void await_test(void) { CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n'); }

int main(int argc, char **argv) {
	char c;
	seizes = !strcmp(argv[2], "seize");
	CHECK(!pipe(to_child));
	if (!(child = fork())) _exit(read(to_child[0], &c, 1) == 1 && !raise(SIGUSR1) ? 7 : 1);
	CHECK(seizes ? !ptrace(PTRACE_SEIZE, child, 0, 0) && !kill(child, SIGSTOP) : !ptrace(PTRACE_ATTACH, child, 0, 0));
	CHECK(next() >> 8 == SIGSTOP);
	if (!strcmp(argv[1], "continued")) expect_job_stop(resume(SIGSTOP));
	if (!strcmp(argv[1], "held")) {
		int status = resume(SIGSTOP);
		await_test();
		expect_job_stop(status);
	}
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0));
	await_test();
	if (!strcmp(argv[1], "stopped_in_a_pause")) {
		CHECK(write(to_child[1], "", 1) == 1 && next() >> 8 == SIGSTOP);
		expect_job_stop(resume(SIGSTOP));
		return kill(child, SIGKILL);
	}
	CHECK(write(to_child[1], "", 1) == 1 && next() >> 8 == SIGUSR1);
	if (!strcmp(argv[1], "stop_waits")) {
		siginfo_t info;
		CHECK(!syscall(SYS_tkill, child, SIGSTOP));
		await_test();
		CHECK(resume(0) >> 8 == SIGSTOP && !ptrace(PTRACE_GETSIGINFO, child, 0, &info) && !ptrace(PTRACE_DETACH, child, 0, 0));
		CHECK(!waitid(P_PID, child, &info, WEXITED | WSTOPPED | WNOWAIT) && info.si_code == CLD_EXITED);
	} else { // The job still counts as stopped.
		await_test();
		CHECK(!ptrace(PTRACE_DETACH, child, 0, 0) && !ptrace(PTRACE_SEIZE, child, 0, 0) && next() >> 8 == (PTRACE_EVENT_STOP << 8 | SIGSTOP));
		CHECK(!ptrace(PTRACE_DETACH, child, 0, 0) && !kill(child, SIGCONT));
	}
	CHECK(next() == 7 << 8);
}
