// Each child has waited for WAITED of its timeout when the first cut finds it, stopped or traced as argv[1] says.
// A wait whose timeout began again at that cut would end that much late.
#include <linux/futex.h>
#include <sys/ptrace.h>

enum { TIMEOUT = 12, WAITED = 4, CALLS = 5 };

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static void wait_in(int call) {
	static int word;
	struct timespec timeout = {TIMEOUT};
	switch (call) {
	case 0: CHECK(!syscall(SYS_nanosleep, &timeout, NULL)); break;
	case 1: CHECK(!clock_nanosleep(CLOCK_BOOTTIME, 0, &timeout, NULL)); break;
	case 2: CHECK(!poll(NULL, 0, TIMEOUT * 1000)); break;
	case 3: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT, 0, &timeout) && errno == ETIMEDOUT); break;
	default: CHECK(!epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, TIMEOUT * 1000));
	}
}

int main(int argc, char **argv) {
	int traced = !strcmp(argv[1], "traced"), calls = CALLS - !traced, status; // A stop fails the last.
	pid_t children[CALLS];
	double began = now();
	for (int i = 0; i < calls; i++) {
		if (!(children[i] = fork())) wait_in(i), _exit(now() - began < TIMEOUT);
		CHECK(!traced || !ptrace(PTRACE_SEIZE, children[i], 0, 0));
	}
	for (int i = 0; i < calls; i++) await_asleep(children[i]);
	sleep(WAITED);
	for (int i = 0; i < calls && !traced; i++) CHECK(!kill(children[i], SIGSTOP) && waitpid(children[i], NULL, WUNTRACED) > 0);
	double found = now();
	checkpoint();
	double back = now();
	for (int i = 0; i < calls && !traced; i++) CHECK(!kill(children[i], SIGCONT));
	for (int i = 0; i < calls; i++) CHECK(wait(&status) > 0 && !status);
	CHECK(now() < found + TIMEOUT || now() < back + WAITED / 2.0); // The second allows for a slow move.
}
