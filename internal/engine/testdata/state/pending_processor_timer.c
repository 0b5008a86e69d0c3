// A repeating timer on processor time keeps its pending signal and its interval. Its next expiry is never early, and one interval after the restore at the latest.
static long long now(void) {
	struct timespec t;
	CHECK(clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &t) == 0);
	return t.tv_sec * 1000LL + t.tv_nsec / 1000000;
}

int main(void) {
	timer_t timer;
	sigset_t set;
	struct itimerspec left;
	sigemptyset(&set), sigaddset(&set, SIGRTMIN), sigprocmask(SIG_BLOCK, &set, 0);
	CHECK(timer_create(CLOCK_PROCESS_CPUTIME_ID, &(struct sigevent){.sigev_signo = SIGRTMIN}, &timer) == 0);
	long long began = now();
	CHECK(timer_settime(timer, 0, &(struct itimerspec){{100}, {0, 1}}, 0) == 0);
	while (now() < began + 500) {}
	long long used = now();
	checkpoint();
	CHECK(sigtimedwait(&set, 0, &(struct timespec){0}) == SIGRTMIN && timer_gettime(timer, &left) == 0);
	long long left_ms = left.it_value.tv_sec * 1000 + left.it_value.tv_nsec / 1000000;
	CHECK(left_ms >= 100000 - (used - began) - 200 && left_ms <= 100000 && left.it_interval.tv_sec == 100);
}
