// No clock goes back in a call that a restore finds at whichever instruction. Each child stops at another.
// A second argument other than "job" has it stop inside a handler.
#include <ucontext.h>

enum { TRAP_FLAG = 0x100, MOST = 400 };
static volatile int steps, *returned;

static long long now(clockid_t clock) {
	struct timespec t;
	if (clock < 0) return time(0);
	CHECK(clock_gettime(clock, &t) == 0);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

// For a job, the stop is blocked until this has returned, so it leaves no frame.
static void stepped(int signal, siginfo_t *info, void *context) {
	greg_t *regs = ((ucontext_t *)context)->uc_mcontext.gregs;
	if (steps-- > 0) return;
	regs[REG_EFL] &= ~TRAP_FLAG;
	raise(SIGTSTP);
}

static void child(clockid_t clock) {
	CHECK(setpgid(0, 0) == 0);
	long long before = now(clock);
	__asm__ volatile("sub $128, %%rsp; pushfq; orq %0, (%%rsp); popfq; lea 128(%%rsp), %%rsp" ::"i"(TRAP_FLAG) : "memory");
	long long read = now(clock);
	*returned = 1;
	while (steps >= 0) {}
	CHECK(before <= read && read <= now(clock));
	_exit(0);
}

int main(int argc, char **argv) {
	struct sigaction action = {.sa_sigaction = stepped, .sa_flags = SA_SIGINFO};
	pid_t children[MOST];
	int count = 0, status;
	const char *holder = argc > 2 ? argv[2] : "job";
	if (!strcmp(holder, "job")) sigaddset(&action.sa_mask, SIGTSTP);
	CHECK(sigaction(SIGTRAP, &action, 0) == 0);
	returned = mmap(0, sizeof *returned, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	for (; !*returned && count < MOST; count++) {
		steps = count;
		if ((children[count] = fork()) == 0) child(atoi(argv[1]));
		CHECK(waitpid(children[count], &status, WUNTRACED) > 0 && WIFSTOPPED(status));
	}
	ask("stopped");
	for (int i = 0; i < count; i++) CHECK(kill(children[i], SIGCONT) == 0 && waitpid(children[i], &status, 0) > 0 && status == 0);
}
