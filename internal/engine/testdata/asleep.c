// Puts a thread to sleep in each kind of call, and as many again in one that the outside could end. Each line of
// input is an order: "count" prints how often they have all slept, and "wake" ends each call and checks its result.
#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/select.h>

enum { KINDS = 20, CROWD = 40, ALL = KINDS + CROWD, HOUR = 3600 };
static int word, ends[2], pair[2], counter, poller, tids[ALL];
static pid_t child;
static void nothing(int sig) {}

static struct timespec after(clockid_t clock, int seconds) {
	struct timespec t;
	clock_gettime(clock, &t);
	t.tv_sec += seconds;
	return t;
}

static void *sleeper(void *arg) {
	long kind = (long)arg;
	char c;
	sigset_t none, one, mask;
	sigemptyset(&none), sigemptyset(&one), sigaddset(&one, SIGUSR2);
	pthread_sigmask(SIG_BLOCK, &one, 0);
	struct timespec hour = {HOUR}, left, wall = after(CLOCK_REALTIME, HOUR), steady = after(CLOCK_MONOTONIC, HOUR);
	struct pollfd ready = {counter, POLLIN};
	struct epoll_event event;
	fd_set set;
	FD_ZERO(&set);
	FD_SET(counter, &set);
	unsigned rounding = 0x1f80 | (kind % 4) << 13;
	__builtin_ia32_ldmxcsr(rounding);
	__atomic_store_n(&tids[kind], gettid(), __ATOMIC_SEQ_CST);
	switch (kind) {
	case 0: CHECK(pause() == -1 && errno == EINTR); break;
	case 1: CHECK(sigsuspend(&none) == -1 && errno == EINTR); break;
	case 2: CHECK(nanosleep(&hour, &left) == -1 && errno == EINTR && left.tv_sec > HOUR / 2); break;
	case 3: CHECK(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &wall, 0) == EINTR); break;
	case 4: CHECK(syscall(SYS_nanosleep, &hour, 0) == -1 && errno == EINTR); break;
	case 5: CHECK(sigtimedwait(&one, 0, &hour) == SIGUSR2); break;
	case 6: CHECK(sigwaitinfo(&one, 0) == SIGUSR2); break;
	case 7: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, 0) == 0); break;
	case 8: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &hour) == 0); break;
	case 9: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &steady, 0, -1) == 0); break;
	case 10: CHECK(waitpid(child, 0, 0) == child); break;
	case 11: CHECK(read(ends[0], &c, 1) == 1 && c == 'p'); break;
	case 12: CHECK(recv(pair[0], &c, 1, 0) == 1 && c == 's'); break;
	case 13: CHECK(poll(&ready, 1, -1) == 1); break;
	case 14: CHECK(poll(&ready, 1, HOUR * 1000) == 1); break;
	case 15: CHECK(ppoll(&ready, 1, &hour, &none) == 1); break;
	case 16: CHECK(select(counter + 1, &set, 0, 0, &(struct timeval){HOUR}) == 1); break;
	case 17: CHECK(epoll_wait(poller, &event, 1, HOUR * 1000) == 1); break;
	case 18: CHECK(epoll_pwait(poller, &event, 1, -1, &none) == 1); break;
	case 19: CHECK(epoll_pwait2(poller, &event, 1, &hour, 0) == 1); break;
	default: CHECK(epoll_wait(poller, &event, 1, -1) == 1);
	}
	pthread_sigmask(SIG_BLOCK, 0, &mask);
	CHECK(sigismember(&mask, SIGUSR2) && !sigismember(&mask, SIGUSR1) && __builtin_ia32_stmxcsr() == rounding);
	return 0;
}

// slept waits until every thread sleeps, and returns how often they have.
static long slept(void) {
	long sum = 0;
	for (int i = 0; i < ALL; i++) {
		char path[64], text[4096] = "";
		sprintf(path, "/proc/self/task/%d/status", __atomic_load_n(&tids[i], __ATOMIC_SEQ_CST));
		int fd = open(path, O_RDONLY);
		if (read(fd, text, sizeof text - 1) > 0 && strstr(text, "State:\tS")) sum += atol(strstr(text, "voluntary_ctxt_switches:") + 24);
		else i--, usleep(1000);
		close(fd);
	}
	return sum;
}

int main(void) {
	pthread_t threads[ALL];
	char order[16];
	if (!(child = fork())) for (;;) pause();
	pid_t zombie = fork();
	if (!zombie) _exit(7);
	// While pthread_create blocks SIGCHLD, the kernel would wake a sleeper for it.
	CHECK(waitid(P_PID, zombie, &(siginfo_t){0}, WEXITED | WNOWAIT) == 0);
	struct itimerval alarm = {{5, 6}, {HOUR}};
	CHECK(setitimer(ITIMER_REAL, &alarm, 0) == 0);
	signal(SIGUSR1, nothing);
	counter = eventfd(0, 0), poller = epoll_create1(0);
	CHECK(pipe(ends) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0 && epoll_ctl(poller, EPOLL_CTL_ADD, counter, &(struct epoll_event){EPOLLIN}) == 0);
	for (long i = 0; i < ALL; i++) CHECK(pthread_create(&threads[i], 0, sleeper, (void *)i) == 0);
	while (fgets(order, sizeof order, stdin) && order[0] == 'c') dprintf(1, "slept %ld\n", slept());
	slept();
	int status;
	CHECK(waitpid(zombie, &status, 0) == zombie && WEXITSTATUS(status) == 7 && getitimer(ITIMER_REAL, &alarm) == 0);
	CHECK(alarm.it_interval.tv_sec == 5 && alarm.it_interval.tv_usec == 6 && alarm.it_value.tv_sec > HOUR / 2 && alarm.it_value.tv_sec < HOUR);
	for (int i = 0; i <= 6; i++) pthread_kill(threads[i], i < 5 ? SIGUSR1 : SIGUSR2);
	CHECK(syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 3) == 3 && kill(child, SIGKILL) == 0);
	CHECK(write(ends[1], "p", 1) == 1 && write(pair[1], "s", 1) == 1 && eventfd_write(counter, 1) == 0);
	for (int i = 0; i < ALL; i++) pthread_join(threads[i], 0);
}
