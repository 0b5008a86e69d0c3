// A handler that has interrupted the reading of a clock, at any of its first instructions, returns after a restore.
// The process's time does not go back either. With "switched", the handler has gone on to another stack.
#include <sys/times.h>
#include <ucontext.h>

enum { TRAP_FLAG = 0x100, STEPS = 4 };
static ucontext_t scheduler, fibers[3 * STEPS];
static int current, switches;
static char *target;
static volatile int steps;

static long long used(void) {
	struct rusage r;
	CHECK(getrusage(RUSAGE_SELF, &r) == 0);
	return (r.ru_utime.tv_sec + r.ru_stime.tv_sec) * 1000000LL + r.ru_utime.tv_usec + r.ru_stime.tv_usec;
}

static void interrupt(void);

// stepped holds the call at one instruction of the function.
static void stepped(int signal, siginfo_t *info, void *context) {
	greg_t *regs = ((ucontext_t *)context)->uc_mcontext.gregs;
	if (steps == 0 && (char *)regs[REG_RIP] != target) return;
	if (steps++ < current % STEPS) return;
	regs[REG_EFL] &= ~TRAP_FLAG;
	if (switches) swapcontext(&fibers[current], &scheduler);
	else if (++current < 3 * STEPS) interrupt();
	else checkpoint(), checkpoint();
}

static void interrupt(void) {
	int which = current / STEPS;
	struct rusage r;
	struct tms t;
	struct timespec now;
	target = (char *[]){(char *)getrusage, (char *)times, (char *)clock_gettime}[which], steps = 0;
	__asm__ volatile("sub $128, %%rsp; pushfq; orq %0, (%%rsp); popfq; lea 128(%%rsp), %%rsp" ::"i"(TRAP_FLAG) : "memory");
	CHECK(which == 0 ? getrusage(RUSAGE_SELF, &r) == 0 : which == 1 ? times(&t) != -1 : clock_gettime(CLOCK_MONOTONIC, &now) == 0);
}

int main(int argc, char **argv) {
	switches = !strcmp(argv[1], "switched");
	if (!strcmp(argv[1], "reserved")) // as ThreadSanitizer does
		CHECK(mmap((void *)(0x4e00L << 32), 1L << 40, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) != MAP_FAILED);
	CHECK(sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = stepped, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0) == 0);
	long long before;
	while ((before = used()) < 200000) {}
	if (!switches) interrupt();
	for (; switches && current < 3 * STEPS; current++) {
		CHECK(getcontext(&fibers[current]) == 0);
		fibers[current].uc_stack = (stack_t){.ss_sp = malloc(1 << 16), .ss_size = 1 << 16}, fibers[current].uc_link = &scheduler;
		makecontext(&fibers[current], interrupt, 0);
		CHECK(swapcontext(&scheduler, &fibers[current]) == 0);
	}
	if (switches) checkpoint();
	for (int i = 0; switches && i < 3 * STEPS; i++) CHECK(swapcontext(&scheduler, &fibers[i]) == 0);
	struct tms t;
	CHECK(used() >= before && clock() >= before && times(&t) != -1 && t.tms_utime + t.tms_stime >= before / 10000 - 2);
}
