// Starts the given numbers of processes and of threads in each, which all sleep. With "tick" each wakes once a
// second, and with "fidget" ten times. With "serve" each waits in epoll for a timer, as for a client, and together they get 200 requests a second.
#include <sys/timerfd.h>

static const char *how = "pause";
static int all;

static void *idle(void *arg) {
	long phase = gettid() * 2654435761L % 1000;
	if (!strcmp(how, "tick"))
		for (usleep(1000 * phase);; sleep(1)) {}
	if (!strcmp(how, "fidget"))
		for (usleep(100 * phase);; usleep(100000)) {}
	if (!strcmp(how, "serve")) {
		long period = all * 5000000L, first = 1 + period * phase / 1000 + gettid() * 7919L % 5000000, requests;
		int timer = timerfd_create(CLOCK_MONOTONIC, 0), poller = epoll_create1(0);
		struct epoll_event event = {EPOLLIN};
		CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, timer, &event) == 0);
		CHECK(timerfd_settime(timer, 0, &(struct itimerspec){{period / 1000000000, period % 1000000000}, {first / 1000000000, first % 1000000000}}, 0) == 0);
		for (;;) CHECK(epoll_wait(poller, &event, 1, -1) == 1 && read(timer, &requests, 8) == 8);
	}
	for (;;) pause();
}

int main(int argc, char **argv) {
	int ready[2];
	char c;
	struct rlimit files;
	CHECK(pipe(ready) == 0 && getrlimit(RLIMIT_NOFILE, &files) == 0);
	files.rlim_cur = files.rlim_max;
	CHECK(setrlimit(RLIMIT_NOFILE, &files) == 0);
	all = atoi(argv[1]) * atoi(argv[2]);
	if (argc > 3) how = argv[3];
	for (int p = 0; p < atoi(argv[1]); p++)
		if (!fork()) {
			pthread_attr_t small;
			pthread_attr_init(&small);
			pthread_attr_setstacksize(&small, 65536);
			for (int i = 1; i < atoi(argv[2]); i++) CHECK(pthread_create(&(pthread_t){0}, &small, idle, 0) == 0);
			CHECK(write(ready[1], "", 1) == 1);
			idle(0);
		} else {
			CHECK(read(ready[0], &c, 1) == 1);
		}
	dprintf(1, "ready\n");
	idle(0);
}
