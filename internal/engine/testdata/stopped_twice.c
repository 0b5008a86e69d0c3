// Each child is stopped twice in a long wait, and must be in that wait again after the test has answered.
// With an argument, a debugger then holds it at the entry of restart_syscall. With two, it lets it sleep there.
#include <linux/futex.h>
#include <poll.h>
#include <sys/ptrace.h>

enum { CALLS = 10 };

static long wait_in(int call) {
	static int word;
	struct timespec hour = {3600}, left;
	struct pollfd nothing = {-1};
	switch (call) {
	case 0: return syscall(SYS_nanosleep, &hour, NULL);
	case 1: return syscall(SYS_nanosleep, &hour, &left);
	case 2: return clock_nanosleep(CLOCK_REALTIME, 0, &hour, NULL);
	case 3: return clock_nanosleep(CLOCK_MONOTONIC, 0, &hour, NULL);
	case 4: return clock_nanosleep(CLOCK_BOOTTIME, 0, &hour, &left);
	case 5: return poll(NULL, 0, 3600000);
	case 6: return poll(NULL, 0, -1);
	case 7: return poll(&nothing, 1, -1);
	case 8: return syscall(SYS_futex, &word, FUTEX_WAIT, 0, &hour);
	default: return syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &(struct timespec){1 << 30}, NULL, -1);
	}
}

int main(int argc, char **argv) {
	pid_t children[CALLS];
	for (int i = 0; i < CALLS; i++) {
		pid_t child = children[i] = fork();
		if (!child) _exit(wait_in(i));
		for (int n = 0; n < 2; n++) {
			CHECK(!kill(child, SIGCONT));
			await_asleep(child);
			CHECK(!kill(child, SIGSTOP) && waitpid(child, NULL, WUNTRACED) == child);
		}
		if (argc == 1) continue;
		CHECK(!ptrace(PTRACE_SEIZE, child, 0, 0) && waitpid(child, NULL, 0) == child);
		CHECK(!ptrace(PTRACE_SYSCALL, child, 0, 0) && waitpid(child, NULL, 0) == child);
		if (argc == 2) continue;
		CHECK(!ptrace(PTRACE_DETACH, child, 0, 0) && !kill(child, SIGCONT));
		await_asleep(child);
		CHECK(!ptrace(PTRACE_SEIZE, child, 0, 0));
	}
	CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n');
	for (int i = 0; i < CALLS; i++) {
		if (argc < 3) CHECK(!kill(children[i], SIGCONT) && (argc == 1 || !ptrace(PTRACE_DETACH, children[i], 0, 0)));
		await_asleep(children[i]);
		CHECK(!kill(children[i], SIGKILL));
	}
}
