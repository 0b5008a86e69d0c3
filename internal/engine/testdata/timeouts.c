// After a line of input, 48 threads begin waits of four seconds. None may end early, or otherwise than by its timeout.
#include <linux/futex.h>
#include <sys/select.h>

static pthread_barrier_t start;
static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static void *sleeper(void *arg) {
	int word = 0, poller = epoll_create1(0), seconds = 4;
	struct timespec span = {seconds};
	sigset_t none;
	sigemptyset(&none);
	pthread_barrier_wait(&start);
	double began = now();
	switch ((long)arg % 6) {
	case 0: CHECK(nanosleep(&span, &span) == 0); break;
	case 1: CHECK(poll(0, 0, seconds * 1000) == 0); break;
	case 2: CHECK(select(0, 0, 0, 0, &(struct timeval){seconds}) == 0); break;
	case 3: CHECK(epoll_wait(poller, &(struct epoll_event){0}, 1, seconds * 1000) == 0); break;
	case 4: CHECK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &span) == -1 && errno == ETIMEDOUT); break;
	case 5: CHECK(sigtimedwait(&none, 0, &span) == -1 && errno == EAGAIN);
	}
	CHECK(now() - began >= seconds);
	return 0;
}

int main(void) {
	pthread_t threads[48];
	char c;
	pthread_barrier_init(&start, 0, 49);
	for (long i = 0; i < 48; i++) CHECK(pthread_create(&threads[i], 0, sleeper, (void *)i) == 0);
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1);
	pthread_barrier_wait(&start);
	dprintf(1, "waiting\n");
	for (int i = 0; i < 48; i++) pthread_join(threads[i], 0);
}
