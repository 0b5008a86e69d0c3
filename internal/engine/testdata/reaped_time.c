// wait4, and then getrusage, times and /proc, count what a child and its descendants had used before each restore, and count it once.
#include <sys/times.h>

#ifdef BY_SYSCALL
#define wait4(...) syscall(SYS_wait4, __VA_ARGS__)
#elif defined OWN_CALL
static long own_wait4(long pid, int *status, long options, struct rusage *usage) {
	static volatile long number = SYS_wait4;
	long result = number;
	register struct rusage *fourth __asm__("r10") = usage;
	__asm__ volatile("syscall" : "+a"(result) : "D"(pid), "S"(status), "d"(options), "r"(fourth) : "rcx", "r11", "memory");
	return result;
}
#define wait4 own_wait4
#endif

// These are the forms of other C libraries' wait4, for a static program. They return an error as the kernel does.
#define FUNCTION(name, code) __asm__(".globl " #name "; .type " #name ", @function; " #name ": " code "; .size " #name ", .-" #name);
#ifdef MUSL
FUNCTION(wait4, "sub $8, %rsp; mov %rcx, %r10; mov $61, %eax; syscall; movslq %eax, %rdi; add $8, %rsp; ret")
#elif defined LATER_GLIBC
FUNCTION(shared, "mov %rcx, %r10; mov 8(%rsp), %rax; syscall; ret")
FUNCTION(wait4, "sub $16, %rsp; xor %r9d, %r9d; push $61; call shared; add $24, %rsp; ret")
#endif

enum { BURN = 200000, SLACK = 150000 }; // Microseconds.
static int go[2], burnt[2];

static long long sum(struct rusage *r) { return (r->ru_utime.tv_sec + r->ru_stime.tv_sec) * 1000000LL + r->ru_utime.tv_usec + r->ru_stime.tv_usec; }

static void expect(long long got, int burns) {
	if (got < burns * BURN - 30000 || got > burns * BURN + SLACK) dprintf(2, "FAIL: %lld us for %d burns\n", got, burns), _exit(1);
}

static void expect_children(int burns) {
#ifndef STRIPPED // Nothing finds these functions there.
	struct rusage r;
	struct tms t;
	CHECK(getrusage(RUSAGE_CHILDREN, &r) == 0 && times(&t) != -1);
	expect(sum(&r), burns), expect((t.tms_cutime + t.tms_cstime) * 10000, burns);
#endif
	FILE *stat = fopen("/proc/self/stat", "r");
	long user, system;
	CHECK(fscanf(stat, "%*d %*s %*s %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %*u %*u %ld %ld", &user, &system) == 2 && fclose(stat) == 0);
	long used = (user + system) * 10000; // Each restore rounds the two numbers of each process.
	CHECK(used >= burns * (BURN - 40000) && used <= burns * BURN + SLACK);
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

static void rung(int signal) {}

static long own_waitid(pid_t child, int options, struct rusage *r) { return syscall(SYS_waitid, P_PID, child, &(siginfo_t){0}, options, r); }

// restore_in_wait is for a child, whose parent is about to wait.
static void restore_in_wait(void) {
	char path[64], line[64] = "";
	for (sprintf(path, "/proc/%d/syscall", getppid()); atoi(line) != SYS_waitid; usleep(1000)) {
		int fd = open(path, O_RDONLY);
		CHECK(read(fd, line, sizeof line - 1) > 0 && close(fd) == 0);
	}
	checkpoint();
}

// other_ways reaps by calls that no replacement is in the way of.
static void other_ways(int burns) {
	struct rusage r;
	pid_t child;
	if (!(child = fork())) burn(), restore_in_wait(), restore_in_wait(), _exit(0);
	CHECK(own_waitid(child, WEXITED | WNOWAIT, &r) == 0);
	expect(sum(&r), 1), expect_children(burns);
	CHECK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED) == 0);
	expect_children(++burns), expect_children(burns);

	// A handler still makes such a wait fail. The child is counted once, if a restore comes before the sum is read, but not in a fork.
	CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = rung}, 0) == 0);
	if (!(child = fork())) {
		for (burn(), restore_in_wait();; usleep(10000)) kill(getppid(), SIGUSR1);
	}
	CHECK(own_waitid(child, WEXITED, &r) == -1 && errno == EINTR);
	CHECK(signal(SIGUSR1, SIG_IGN) != SIG_ERR && kill(child, SIGKILL) == 0 && own_waitid(child, WEXITED, 0) == 0);
	if (!(child = fork())) restore_in_wait(), expect_children(0), _exit(0);
	CHECK(own_waitid(child, WEXITED, &r) == 0);
	checkpoint(), expect_children(++burns);

	// A child that the kernel discards is not counted.
	CHECK(signal(SIGCHLD, SIG_IGN) != SIG_ERR);
	if (!(child = fork())) burn(), restore_in_wait(), _exit(0);
	CHECK(own_waitid(child, WEXITED, &r) == -1 && errno == ECHILD);
	expect_children(burns);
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
	CHECK(waitpid(plain, 0, 0) == plain && waitpid(plain, 0, 0) == -1 && errno == ECHILD);
	checkpoint(), expect_children(7);
	other_ways(7);
}
