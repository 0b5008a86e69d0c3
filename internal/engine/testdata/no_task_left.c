// no_task_left WHAT comes back with as many tasks as it may have, although the restore of WHAT needs one more for a moment.
static timer_t timer;

static void *make_timer(void *unused) {
	CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_NONE}, &timer) == 0);
	return 0;
}

static pid_t idler(void) {
	pid_t child = fork();
	while (!child) pause();
	return child;
}

int main(int argc, char **argv) {
	pthread_t thread;
	checkpoint(); // The limit holds from here on.
	if (!strcmp(argv[1], "timer")) {
		CHECK(pthread_create(&thread, 0, make_timer, 0) == 0 && pthread_join(thread, 0) == 0);
		while (timer_settime(timer, 0, &(struct itimerspec){{0, 0}, {900, 0}}, 0) == 0) usleep(1000); // A join returns before the thread is gone.
	} else {
		if (!fork()) _exit((!strcmp(argv[1], "daemon") && setsid() < 0) || idler() < 0);
		CHECK(wait(0) > 0);
	}
	int count = 0;
	while (idler() > 0) count++;
	checkpoint();
	CHECK(count < 16 && idler() < 0 && errno == EAGAIN);
}
