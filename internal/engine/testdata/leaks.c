// Again and again, a process does what a sanitizer's leak check does at exit: a new child
// that shares its memory waits for a word, and then attaches to it. On a line of input, it
// prints how often that was refused.
#include <sys/ptrace.h>

static atomic_int go, refusals;
static pid_t target;

static int check(void *arg) {
	while (!go) sched_yield();
	if (ptrace(PTRACE_ATTACH, target, 0, 0) != 0) return ++refusals < 0;
	CHECK(waitpid(target, 0, __WALL) == target && ptrace(PTRACE_DETACH, target, 0, 0) == 0);
	return 0;
}

int main(void) {
	static char stack[65536];
	target = getpid();
	prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
	dprintf(1, "running\n");
	while (poll(&(struct pollfd){0, POLLIN}, 1, 2) <= 0) {
		int status;
		go = 0;
		pid_t child = clone(check, stack + sizeof stack, CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_UNTRACED, 0);
		go = 1;
		CHECK(waitpid(child, &status, __WALL) == child && status == 0);
	}
	dprintf(1, "%d refusals\n", refusals);
}
