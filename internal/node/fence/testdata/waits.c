// Threads wait with timeouts through a freeze. Each wait ends by its timeout, and never early. Some have begun
// long before the freeze, and others begin all the time.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

enum { LONG_MS = 8000, SLACK_MS = 2000, SHORT_MS = 40, KINDS = 9 };
static struct timespec span = {LONG_MS / 1000};
static int pair[2];
static atomic_int over;

static long long now(void) {
	struct timespec t;
	CHECK(clock_gettime(CLOCK_MONOTONIC, &t) == 0);
	return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}

static void *wait_once(void *arg) {
	struct epoll_event event;
	sigset_t none;
	long kind = (long)arg;
	int epoll = epoll_create1(0);
	char c;
	sigemptyset(&none);
	long long began = now();
	if (kind == 0) CHECK(epoll_wait(epoll, &event, 1, LONG_MS) == 0);
	if (kind == 1) CHECK(syscall(SYS_rt_sigtimedwait, &none, 0, &span, 8) == -1 && errno == EAGAIN);
	if (kind == 2) CHECK(recv(pair[0], &c, 1, 0) == -1 && errno == EAGAIN);
	if (kind == 3) CHECK(poll(0, 0, LONG_MS) == 0);
	if (kind == 4) CHECK(syscall(SYS_nanosleep, &span, 0) == 0);
	if (kind == 5) CHECK(syscall(SYS_epoll_pwait2, epoll, &event, 1, &span, 0, 8) == 0);
	if (kind == 6) CHECK(syscall(SYS_select, 0, 0, 0, 0, &(struct timeval){LONG_MS / 1000}) == 0);
	if (kind == 7) CHECK(pselect(0, 0, 0, 0, &span, 0) == 0);
	if (kind == 8) CHECK(ppoll(0, 0, &span, 0) == 0);
	long long took = now() - began;
	if (took < LONG_MS - 1 || took > LONG_MS + SLACK_MS) dprintf(2, "FAIL: wait %ld took %lld ms\n", kind, took), _exit(1);
	return 0;
}

static void *loop(void *unused) {
	for (int epoll = epoll_create1(0); !over;) {
		long long began = now();
		CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, SHORT_MS) == 0 && now() - began >= SHORT_MS - 1);
	}
	return unused;
}

int main(void) {
	pthread_t threads[KINDS + 1];
	char c;
	CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
	CHECK(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){LONG_MS / 1000}, sizeof(struct timeval)) == 0);
	for (long i = 0; i <= KINDS; i++) CHECK(pthread_create(&threads[i], 0, i < KINDS ? wait_once : loop, (void *)i) == 0);
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1);
	for (int i = 0; i < KINDS; i++) CHECK(pthread_join(threads[i], 0) == 0);
	over = 1;
	CHECK(pthread_join(threads[KINDS], 0) == 0);
}
