// A timer on the processor time of a thread or process that has ended stays as it is: it can be read and deleted, and not set.
static timer_t timers[6];
static int count;
static pthread_barrier_t barrier;
static const struct itimerspec far = {{0, 0}, {900, 0}};

static void make(clockid_t clock, int notify) {
	struct sigevent event = {.sigev_notify = notify, .sigev_signo = SIGPROF, ._sigev_un._tid = gettid()};
	CHECK(timer_create(clock, &event, &timers[count]) == 0 && timer_settime(timers[count++], 0, &far, 0) == 0);
}

static void *profile(void *unused) {
	clockid_t named;
	CHECK(pthread_getcpuclockid(pthread_self(), &named) == 0);
	make(named, SIGEV_SIGNAL), make(CLOCK_THREAD_CPUTIME_ID, SIGEV_THREAD_ID), make(CLOCK_THREAD_CPUTIME_ID, SIGEV_SIGNAL);
	pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
	return 0;
}

static void expect(int live) {
	struct itimerspec left;
	for (int i = 0; i < count; i++) {
		CHECK(timer_gettime(timers[i], &left) == 0 && (left.it_value.tv_sec > 800) == live);
		CHECK(live ? timer_settime(timers[i], 0, &far, 0) == 0 : timer_settime(timers[i], 0, &far, 0) < 0 && errno == ESRCH);
	}
}

int main(void) {
	pthread_barrier_init(&barrier, 0, 2);
	for (int restored = 0; restored < 2; restored++) {
		pthread_t thread;
		clockid_t clock;
		pid_t child = fork();
		while (!child) pause();
		CHECK(clock_getcpuclockid(child, &clock) == 0);
		make(clock, SIGEV_SIGNAL);
		CHECK(pthread_create(&thread, 0, profile, 0) == 0);
		pthread_barrier_wait(&barrier);
		if (restored) checkpoint();
		expect(1);
		pthread_barrier_wait(&barrier);
		CHECK(pthread_join(thread, 0) == 0 && kill(child, SIGKILL) == 0 && wait(0) == child);
		while (timer_settime(timers[count - 1], 0, &far, 0) == 0) usleep(1000); // A join returns before the thread is gone.
		for (int i = 0; i < 2; i++) checkpoint(), expect(0);
		while (count) CHECK(timer_delete(timers[--count]) == 0);
	}
	CHECK(waitpid(-1, 0, __WALL | WNOHANG) < 0 && errno == ECHILD);
}
