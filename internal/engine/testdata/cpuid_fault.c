// One of two threads has CPUID fault for a while. It prints each step's name, and waits for a line.
#include <asm/prctl.h>

static volatile sig_atomic_t faults;
static pthread_barrier_t turn;

static void skip(int sig, siginfo_t *info, void *context) { faults++, ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += 2; }

static int faulting(void) {
	int before = faults, leaf = 0;
	__asm__ volatile("cpuid" : "+a"(leaf) : : "rbx", "rcx", "rdx", "memory");
	return faults != before;
}

static void step(const char *name, int want) {
	char c;
	CHECK(dprintf(1, "%s\n", name) > 0 && read(0, &c, 1) == 1 && faulting() == want);
}

static void *other(void *unused) {
	step("plain", 0);
	CHECK(!syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0));
	step("faulting", 1);
	pthread_barrier_wait(&turn), pthread_barrier_wait(&turn);
	CHECK(!syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1));
	step("plain again", 0);
	return NULL;
}

int main(void) {
	pthread_t thread;
	CHECK(!sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = skip, .sa_flags = SA_SIGINFO}, 0));
	CHECK(!pthread_barrier_init(&turn, 0, 2) && !pthread_create(&thread, 0, other, 0));
	pthread_barrier_wait(&turn);
	CHECK(!faulting());
	pthread_barrier_wait(&turn);
	CHECK(!pthread_join(thread, 0));
}
