// A traced process is saved in each kind of stop, and while it runs or sleeps. Its tracer sees nothing of that.
#include <sys/ptrace.h>
#include <sys/user.h>

static int ends[2];

static int next(pid_t child) {
	int status;
	CHECK(waitpid(child, &status, __WALL) == child && WIFSTOPPED(status));
	return status >> 8;
}

static struct user_regs_struct regs(pid_t child) {
	struct user_regs_struct r;
	CHECK(ptrace(PTRACE_GETREGS, child, 0, &r) == 0);
	return r;
}

static void quiet(pid_t child) {
	usleep(20000);
	checkpoint();
	CHECK(waitpid(child, 0, WNOHANG | __WALL) == 0);
}

static void follow(int seize) {
	const int call = SIGTRAP | 0x80;
	volatile char *go = mmap(0, 2, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	char c;
	pid_t child = fork();
	if (!child) {
		for (go[1] = 1; !*go;) {}
		CHECK(syscall(SYS_read, ends[0], &c, 1) == 1);
		__asm__ volatile("int3");
		CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 1500) == 0);
		_exit(c);
	}
	while (!go[1]) usleep(1000);
	CHECK(seize ? !ptrace(PTRACE_SEIZE, child, 0, 0) && !ptrace(PTRACE_INTERRUPT, child, 0, 0) : !ptrace(PTRACE_ATTACH, child, 0, 0));
	usleep(20000);
	checkpoint(); // In a stop that the tracer has yet to hear of.
	CHECK(next(child) == (seize ? SIGTRAP | PTRACE_EVENT_STOP << 8 : SIGSTOP));
	CHECK(ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESYSGOOD) == 0 && ptrace(PTRACE_SYSCALL, child, 0, 0) == 0);
	quiet(child); // It computes.
	*go = 1;
	CHECK(next(child) == call && regs(child).orig_rax == SYS_read);
	quiet(child); // At the start of a call.
	CHECK(regs(child).rax == -ENOSYS && ptrace(PTRACE_SYSCALL, child, 0, 0) == 0);
	quiet(child); // Asleep in it.
	CHECK(write(ends[1], "\7", 1) == 1 && next(child) == call && regs(child).rax == 1);
	quiet(child); // At its end.
	CHECK(ptrace(PTRACE_SYSCALL, child, 0, 0) == 0 && next(child) == SIGTRAP);
	quiet(child); // At a breakpoint.
	siginfo_t info;
	CHECK(ptrace(PTRACE_GETSIGINFO, child, 0, &info) == 0 && info.si_code == SI_KERNEL);
	CHECK(ptrace(PTRACE_SINGLESTEP, child, 0, 0) == 0 && next(child) == SIGTRAP);
	quiet(child); // After a step.
	CHECK(ptrace(PTRACE_CONT, child, 0, 0) == 0);
	usleep(20000);
	checkpoint(); // In a call that any stop would end.
	int status;
	CHECK(waitpid(child, &status, 0) == child && status == 7 << 8);
}

int main(void) {
	CHECK(pipe(ends) == 0);
	follow(0);
	follow(1);
}
