// wait4, and then getrusage and times, count what a child and its descendants had used before each restore, and count it once.
#include <sys/times.h>

#ifdef OWN_CALL
#define wait4(...) syscall(SYS_wait4, __VA_ARGS__)
#endif

enum { BURN = 200000, SLACK = 150000 }; // Microseconds.
static int go[2], burnt[2];

static long long sum(struct rusage *r) { return (r->ru_utime.tv_sec + r->ru_stime.tv_sec) * 1000000LL + r->ru_utime.tv_usec + r->ru_stime.tv_usec; }

static void expect(long long got, int burns) {
	if (got < burns * BURN - 30000 || got > burns * BURN + SLACK) dprintf(2, "FAIL: %lld us for %d burns\n", got, burns), _exit(1);
}

static void expect_children(int burns) {
	struct rusage r;
	struct tms t;
	CHECK(getrusage(RUSAGE_CHILDREN, &r) == 0 && times(&t) != -1);
	expect(sum(&r), burns), expect((t.tms_cutime + t.tms_cstime) * 10000, burns);
}

static void burn(void) {
	for (clock_t end = clock() + BURN; clock() < end;) {}
}

// linger says that it has burnt, and ends when it is told to.
static void linger(void) {
	char c;
	CHECK(write(burnt[1], "", 1) == 1 && close(go[1]) == 0 && read(go[0], &c, 1) == 0);
	while (wait(0) > 0) {}
	_exit(0);
}

static void reap(pid_t child, int options, int burns) {
	struct rusage r;
	int status;
	CHECK(wait4(child, &status, options, &r) == child && (status == 0 || WIFSTOPPED(status)));
	expect(sum(&r), burns);
}

static void *reap_family(void *child) {
	reap((long)child, 0, 2);
	return 0;
}

int main(void) {
	// As under time: the parent is in its wait through both restores.
	pid_t child = fork();
	if (!child) burn(), checkpoint(), burn(), checkpoint(), _exit(0);
	reap(child, 0, 2), expect_children(2);

	CHECK(pipe(go) == 0 && pipe(burnt) == 0);
	pid_t zombie, stopped, plain, family;
	if (!(zombie = fork())) burn(), _exit(0);
	if (!(stopped = fork())) burn(), linger();
	if (!(plain = fork())) burn(), linger();
	if (!(family = fork())) fork(), burn(), linger();
	for (int i = 0; i < 4; i++) CHECK(read(burnt[0], &(char){0}, 1) == 1);
	CHECK(waitid(P_PID, zombie, &(siginfo_t){0}, WEXITED | WNOWAIT) == 0);
	pthread_t waiter; // With a second thread, the library waits at another instruction.
	CHECK(pthread_create(&waiter, 0, reap_family, (void *)(long)family) == 0);
	checkpoint(), checkpoint();
	CHECK(kill(stopped, SIGSTOP) == 0);
	reap(stopped, WUNTRACED, 1), expect_children(2);
	reap(zombie, 0, 1), expect_children(3);
	CHECK(kill(stopped, SIGCONT) == 0 && close(go[1]) == 0 && pthread_join(waiter, 0) == 0);
	reap(stopped, 0, 1), expect_children(6);
	CHECK(waitpid(plain, 0, 0) == plain && wait4(plain, 0, 0, 0) == -1 && errno == ECHILD);
	checkpoint(), expect_children(7);
}
