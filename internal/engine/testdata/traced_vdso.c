// A traced thread stays at its instruction of a clock reading through a restore, and the reading is right. Each child is at another.
// The arguments are the first child's number of steps, and how many children there are at most.
#include <sys/ptrace.h>
#include <sys/user.h>

enum { MOST = 400 };
static volatile int *returned;

static long long now(void) {
	struct timespec t;
	CHECK(clock_gettime(CLOCK_MONOTONIC, &t) == 0);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static void child(void) {
	CHECK(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0);
	long long before = now();
	__asm__ volatile("int3");
	long long read = now();
	*returned = 1;
	CHECK(before <= read && read <= now());
	_exit(0);
}

static long place(pid_t child) { return ptrace(PTRACE_PEEKUSER, child, __builtin_offsetof(struct user_regs_struct, rip), 0); }

int main(int argc, char **argv) {
	int first = atoi(argv[1]), most = atoi(argv[2]);
	pid_t children[MOST];
	long places[MOST];
	int count = 0, inside = 0, status;
	returned = mmap(0, sizeof *returned, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	for (; count < most && count < MOST; count++, inside += !*returned) {
		*returned = 0;
		if ((children[count] = fork()) == 0) child();
		CHECK(waitpid(children[count], &status, 0) > 0 && WIFSTOPPED(status));
		for (int i = 0; i < first + count && !*returned; i++) CHECK(ptrace(PTRACE_SINGLESTEP, children[count], 0, 0) == 0 && waitpid(children[count], &status, 0) > 0);
		places[count] = place(children[count]);
	}
	// A reading begins again at each tick, so a child that has returned does not show that the earlier ones were at every instruction.
	if (inside < count / 2) dprintf(1, "most have returned\n");
	ask("stopped");
	for (int i = 0; i < count; i++) {
		CHECK(place(children[i]) == places[i]);
		CHECK(ptrace(PTRACE_CONT, children[i], 0, 0) == 0 && waitpid(children[i], &status, 0) > 0 && status == 0);
	}
}
