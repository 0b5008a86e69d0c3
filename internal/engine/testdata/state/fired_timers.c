// A timer's pending signal is still the timer's: it keeps its turn, counts later expiries as overruns, and ends as it would have.
static timer_t fired(clockid_t clock, int signal, long seconds, int to_thread) {
	timer_t t;
	sigset_t set;
	struct sigevent event = {.sigev_notify = to_thread ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = signal, ._sigev_un._tid = gettid()};
	CHECK(timer_create(clock, &event, &t) == 0 && timer_settime(t, 0, &(struct itimerspec){{seconds}, {0, 1}}, 0) == 0);
	while (sigpending(&set) == 0 && !sigismember(&set, signal)) {}
	return t;
}

// take returns the code of a pending signal, or 1.
static int take(int signal) {
	sigset_t set;
	siginfo_t info;
	sigemptyset(&set), sigaddset(&set, signal);
	return sigtimedwait(&set, &info, &(struct timespec){0}) == signal ? info.si_code : 1;
}

int main(void) {
	clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID};
	struct itimerspec off = {0}, left;
	timer_t deleted[4], hourly[4], fast;
	sigset_t set;
	sigfillset(&set), sigprocmask(SIG_BLOCK, &set, 0);
	CHECK(timer_delete(fired(CLOCK_MONOTONIC, SIGALRM, 0, 0)) == 0);
	int after_deletion = take(SIGALRM); // It depends on the kernel.
	for (int i = 0; i < 4; i++) {
		deleted[i] = fired(clocks[i], SIGRTMIN + i, 0, i % 2), hourly[i] = fired(clocks[i], SIGRTMIN + 4 + i, 3600, 0);
		CHECK(sigqueue(getpid(), SIGRTMIN + 4 + i, (union sigval){0}) == 0);
	}
	CHECK(timer_delete(fired(CLOCK_MONOTONIC, SIGALRM, 0, 0)) == 0 && timer_settime(fired(CLOCK_MONOTONIC, SIGUSR1, 0, 1), 0, &off, 0) == 0);
	CHECK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMAX}, &fast) == 0);
	CHECK(timer_settime(fast, 0, &(struct itimerspec){{0, 1000000}, {0, 1}}, 0) == 0);
	while (sigpending(&set) == 0 && !sigismember(&set, SIGRTMAX)) {}

	checkpoint(), checkpoint();

	CHECK(take(SIGALRM) == after_deletion && take(SIGUSR1) == after_deletion);
	for (int i = 0; i < 4; i++) {
		CHECK(timer_delete(deleted[i]) == 0 && take(SIGRTMIN + i) == after_deletion);
		CHECK(take(SIGRTMIN + 4 + i) == SI_TIMER && take(SIGRTMIN + 4 + i) == SI_QUEUE && take(SIGRTMIN + 4 + i) == 1);
		CHECK(timer_gettime(hourly[i], &left) == 0 && left.it_value.tv_sec > 3000 && left.it_interval.tv_sec == 3600);
	}
	usleep(5000);
	CHECK(take(SIGRTMAX) == SI_TIMER && timer_getoverrun(fast) > 0);
}
