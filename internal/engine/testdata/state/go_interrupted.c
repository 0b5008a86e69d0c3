// A Go program goes on that was stopped, or interrupted by a signal, amid the instructions that a restore replaces.
// This one only looks like Go: it has the section, and the function by which Go makes its calls.
#include <ucontext.h>

__attribute__((section(".go.buildinfo"), used)) static const char info[] = "Go";
extern char go_syscall[];
__asm__(".pushsection .text; .balign 32; go_syscall: .byte 0x49,0x89,0xf2, 0x48,0x89,0xfa, 0x48,0x89,0xce, 0x48,0x89,0xdf, 0x0f,0x05,"
        "0x48,0x3d,0x01,0xf0,0xff,0xff, 0x76,0x15, 0x48,0xf7,0xd8, 0x48,0x89,0xc1; .fill 15, 1, 0x90; ret; .popsection");

enum { STEP = 0x100 };
static int offset, in_child;
static char stack[64 << 10], child_stack[64 << 10];

static void trapped(int sig, siginfo_t *info, void *context) {
	greg_t *regs = ((ucontext_t *)context)->uc_mcontext.gregs;
	if (regs[REG_RIP] != (greg_t)go_syscall + offset) return;
	regs[REG_EFL] &= ~STEP;
	if (in_child) kill(getpid(), SIGTSTP); // It stops once the handler has returned.
	else checkpoint();
}

// It steps through a call with four arguments.
static int call(void) {
	long result = SYS_rt_sigprocmask, how = SIG_BLOCK, set = 0, size = 8, mask = -1, *old = &mask;
	__asm__ volatile("sub $128, %%rsp; pushf; orq $0x100, (%%rsp); popf; call go_syscall; add $128, %%rsp"
	                 : "+a"(result), "+b"(how), "+c"(set), "+D"(old), "+S"(size) : : "rdx", "r10", "r11", "r12", "r13", "memory", "cc");
	return result != 0 || mask == -1;
}

// A group of its own lets it be stopped.
static int call_apart(void *unused) { return setpgid(0, 0) || call(); }

int main(int argc, char **argv) {
	int turn = argc > 1 ? atoi(argv[1]) : 0, status;
	offset = 3 + turn % 3 * 3, in_child = turn / 3;
	struct sigaction action = {.sa_sigaction = trapped, .sa_flags = SA_SIGINFO | SA_ONSTACK};
	CHECK(sigfillset(&action.sa_mask) == 0 && sigaction(SIGTRAP, &action, 0) == 0);
	CHECK(sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0) == 0);
	if (in_child) {
		// It shares the memory, as the child that Go makes for an exec does.
		pid_t child = clone(call_apart, child_stack + sizeof child_stack, CLONE_VM | SIGCHLD, 0);
		CHECK(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
		checkpoint();
		CHECK(kill(child, SIGCONT) == 0 && waitpid(child, &status, 0) == child && status == 0);
	} else {
		CHECK(call() == 0);
		checkpoint();
	}
	CHECK(*(volatile char *)go_syscall != 0x49); // By now it has been replaced.
	char next[] = {'1' + turn, 0};
	CHECK(turn == 5 || execl(argv[0], argv[0], next, NULL) == 0);
}
