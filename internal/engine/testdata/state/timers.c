// Timers keep their ids, targets and time left, and no clock goes back.
static long long now(clockid_t clock) {
	struct timespec t;
	CHECK(clock_gettime(clock, &t) == 0);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static timer_t start(clockid_t clock, struct sigevent event, time_t first, long interval) {
	timer_t t;
	CHECK(timer_create(clock, &event, &t) == 0);
	CHECK(timer_settime(t, 0, &(struct itimerspec){{0, interval}, {first, 1}}, 0) == 0);
	return t;
}

int main(void) {
	sigset_t set;
	sigfillset(&set);
	sigprocmask(SIG_BLOCK, &set, 0);
	struct sigevent none = {.sigev_notify = SIGEV_NONE};
	struct sigevent thread = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, .sigev_value.sival_ptr = (void *)0xfeedf00dcafe, ._sigev_un._tid = gettid()};
	timer_t gap = start(CLOCK_MONOTONIC, none, 1, 0), far = start(CLOCK_REALTIME, none, 5000, 7);
	timer_t cpu = start(CLOCK_THREAD_CPUTIME_ID, none, 900, 0);
	start(CLOCK_MONOTONIC, thread, 0, 2000000);
	start(CLOCK_BOOTTIME, (struct sigevent){.sigev_signo = SIGRTMIN + 1}, 0, 0);
	CHECK(timer_delete(gap) == 0);
	CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 3000}, {0, 1}}, 0) == 0 && setitimer(ITIMER_PROF, &(struct itimerval){{9, 0}, {800, 0}}, 0) == 0);
	long long monotonic = now(CLOCK_MONOTONIC), boot = now(CLOCK_BOOTTIME);

	checkpoint();

	CHECK(now(CLOCK_MONOTONIC) > monotonic && now(CLOCK_BOOTTIME) > boot && now(CLOCK_MONOTONIC) - monotonic < 300e9);
	struct itimerspec left;
	struct itimerval interval;
	CHECK(timer_gettime(gap, &left) == -1);
	CHECK(timer_gettime(far, &left) == 0 && left.it_value.tv_sec > 4700 && left.it_value.tv_sec < 5000 && left.it_interval.tv_nsec == 7);
	CHECK(timer_gettime(cpu, &left) == 0 && left.it_value.tv_sec > 800);
	CHECK(getitimer(ITIMER_PROF, &interval) == 0 && interval.it_value.tv_sec > 700 && interval.it_interval.tv_sec == 9);
	siginfo_t info;
	for (int i = 0; i < 5; i++) {
		sigemptyset(&set), sigaddset(&set, SIGRTMIN);
		CHECK(sigwaitinfo(&set, &info) == SIGRTMIN && info.si_ptr == thread.sigev_value.sival_ptr && info.si_code == SI_TIMER);
		sigemptyset(&set), sigaddset(&set, SIGALRM);
		CHECK(sigwaitinfo(&set, &info) == SIGALRM);
	}
	sigemptyset(&set), sigaddset(&set, SIGRTMIN + 1);
	CHECK(sigwaitinfo(&set, &info) == SIGRTMIN + 1 && sigtimedwait(&set, &info, &(struct timespec){0, 20000000}) == -1);
}
