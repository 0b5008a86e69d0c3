// No sleeping call fails with EINTR or ends early, and cuts and restores starve no timeout.
#include <linux/futex.h>
#include <sys/sem.h>

enum { MS = 400, TIMED = 12, ENDLESS = 4 };
static atomic_int finished;
static int wake[2], semaphores;

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

static void *timed(void *arg) {
	struct timespec limit = {0, MS * 1000000}, left;
	struct epoll_event event;
	sigset_t set;
	int word = 0, pair[2];
	sigemptyset(&set), sigaddset(&set, SIGUSR2);
	CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
	CHECK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, MS * 1000}, sizeof(struct timeval)) == 0);
	double began = now();
	switch ((long)arg) {
	case 0: CHECK(epoll_wait(epoll_create1(0), &event, 1, MS) == 0); break;
	case 1: CHECK(epoll_pwait(epoll_create1(0), &event, 1, MS, &set) == 0); break;
	case 2: CHECK(syscall(SYS_epoll_pwait2, epoll_create1(0), &event, 1, &limit, 0, 8) == 0); break;
	case 3: CHECK(sigtimedwait(&set, 0, &limit) == -1 && errno == EAGAIN); break;
	case 4: CHECK(semtimedop(semaphores, &(struct sembuf){0, -1}, 1, &limit) == -1 && errno == EAGAIN); break;
	case 5: CHECK(read(pair[0], &word, 1) == -1 && errno == EAGAIN); break;
	case 6: CHECK(poll(0, 0, MS) == 0); break;
	case 7: CHECK(syscall(SYS_nanosleep, &limit, 0) == 0); break;
	case 8: CHECK(nanosleep(&limit, &left) == 0); break;
	case 9: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &limit) == -1 && errno == ETIMEDOUT); break;
	case 10: CHECK(select(0, 0, 0, 0, &(struct timeval){0, MS * 1000}) == 0); break;
	case 11:
		clock_gettime(CLOCK_MONOTONIC, &limit), limit.tv_sec++;
		CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, 0, &limit, 0, -1) == -1 && errno == ETIMEDOUT);
	}
	CHECK(now() - began >= MS - 10); // A socket's timeout counts whole ticks.
	finished++;
	return 0;
}

static void *endless(void *arg) {
	struct epoll_event event = {EPOLLIN};
	sigset_t set;
	int fd = epoll_create1(0);
	sigemptyset(&set), sigaddset(&set, SIGUSR1);
	switch ((long)arg) {
	case 0: CHECK(epoll_ctl(fd, EPOLL_CTL_ADD, wake[0], &event) == 0 && epoll_wait(fd, &event, 1, -1) == 1); break;
	case 1: CHECK(sigwaitinfo(&set, 0) == SIGUSR1); break;
	case 2: CHECK(semop(semaphores, &(struct sembuf){1, -1}, 1) == 0); break;
	case 3: CHECK(poll(&(struct pollfd){wake[0], POLLIN}, 1, -1) == 1);
	}
	return 0;
}

int main(void) {
	pthread_t t[ENDLESS], unused;
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGUSR1);
	sigprocmask(SIG_BLOCK, &set, 0);
	CHECK(pipe(wake) == 0 && (semaphores = semget(IPC_PRIVATE, 2, 0600)) >= 0);
	for (long i = 0; i < ENDLESS; i++) pthread_create(&t[i], 0, endless, (void *)i);
	for (int moving = 0; moving < 2; moving++) {
		finished = 0;
		for (long i = 0; i < TIMED; i++) pthread_create(&unused, 0, timed, (void *)i);
		while (finished < TIMED) moving ? checkpoint() : cut();
	}
	CHECK(write(wake[1], "", 1) == 1 && kill(getpid(), SIGUSR1) == 0 && semop(semaphores, &(struct sembuf){1, 1}, 1) == 0);
	for (int i = 0; i < ENDLESS; i++) pthread_join(t[i], 0);
}
