// The monotonic clock does not go back in a call that a handler holds through a restore, at whichever instruction.
#include <ucontext.h>

enum { TRAP_FLAG = 0x100, FIBERS = 600, INSTRUCTIONS = 200 };
static ucontext_t scheduler, fibers[FIBERS];
static volatile int current, steps, held[FIBERS];

static long long now(void) {
	struct timespec t;
	CHECK(clock_gettime(CLOCK_MONOTONIC, &t) == 0);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static void stepped(int signal, siginfo_t *info, void *context) {
	if (steps++ < current % INSTRUCTIONS) return;
	((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] &= ~TRAP_FLAG;
	held[current] = 1;
	swapcontext(&fibers[current], &scheduler);
}

static void fiber(void) {
	long long before = now();
	steps = 0;
	__asm__ volatile("sub $128, %%rsp; pushfq; orq %0, (%%rsp); popfq; lea 128(%%rsp), %%rsp" ::"i"(TRAP_FLAG) : "memory");
	CHECK(now() >= before);
	while (!held[current]) {}
}

int main(void) {
	CHECK(sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = stepped, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0) == 0);
	for (; current < FIBERS; current++) {
		CHECK(getcontext(&fibers[current]) == 0);
		fibers[current].uc_stack = (stack_t){.ss_sp = malloc(1 << 16), .ss_size = 1 << 16}, fibers[current].uc_link = &scheduler;
		makecontext(&fibers[current], fiber, 0);
		CHECK(swapcontext(&scheduler, &fibers[current]) == 0);
	}
	checkpoint(), checkpoint();
	for (current = 0; current < FIBERS; current++) CHECK(swapcontext(&scheduler, &fibers[current]) == 0);
}
