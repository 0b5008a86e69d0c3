// stop_at_each_step has a child stop at each instruction of a call, and expects every one to succeed after a restore.
#include <ucontext.h>

enum { TRAP_FLAG = 0x100, MOST = 400 };
static volatile int steps, *returned;

// For a job, the stop is blocked until this has returned, so it leaves no frame.
static void stepped(int signal, siginfo_t *info, void *context) {
	greg_t *regs = ((ucontext_t *)context)->uc_mcontext.gregs;
	if (steps-- > 0) return;
	regs[REG_EFL] &= ~TRAP_FLAG;
	raise(SIGTSTP);
}

// A child puts these around its call.
static inline void begin_steps(void) {
	__asm__ volatile("sub $128, %%rsp; pushfq; orq %0, (%%rsp); popfq; lea 128(%%rsp), %%rsp" ::"i"(TRAP_FLAG) : "memory");
}

static inline void end_steps(void) {
	*returned = 1;
	while (steps >= 0) {}
}

// With a holder other than "job", the children stop inside a handler.
static void stop_at_each_step(const char *holder, void (*child)(void)) {
	struct sigaction action = {.sa_sigaction = stepped, .sa_flags = SA_SIGINFO};
	pid_t children[MOST];
	int count = 0, status;
	if (!strcmp(holder, "job")) sigaddset(&action.sa_mask, SIGTSTP);
	CHECK(sigaction(SIGTRAP, &action, 0) == 0);
	returned = mmap(0, sizeof *returned, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	for (; !*returned && count < MOST; count++) {
		steps = count;
		if ((children[count] = fork()) == 0) {
			CHECK(setpgid(0, 0) == 0);
			child();
			_exit(0);
		}
		CHECK(waitpid(children[count], &status, WUNTRACED) > 0 && WIFSTOPPED(status));
	}
	ask("stopped");
	for (int i = 0; i < count; i++) CHECK(kill(children[i], SIGCONT) == 0 && waitpid(children[i], &status, 0) > 0 && status == 0);
}
