// A timer for a time on the wall clock keeps that time, one for a span keeps its span, and the time of the boot stays.
static long long now(clockid_t clock) {
	struct timespec t;
	CHECK(clock_gettime(clock, &t) == 0);
	return t.tv_sec * 1000000LL + t.tv_nsec / 1000;
}

// due returns when the timer expires on a clock, or with no timer the boot, to within 100 microseconds.
static long long due(timer_t *timer, clockid_t clock) {
	for (struct itimerspec left;;) {
		long long before = now(clock);
		long long span = !timer ? -now(CLOCK_BOOTTIME) : (timer_gettime(*timer, &left), left.it_value.tv_sec * 1000000LL + left.it_value.tv_nsec / 1000);
		if (now(clock) - before < 100) return before + span;
	}
}

int main(void) {
	timer_t at, after;
	CHECK(timer_create(CLOCK_REALTIME, 0, &at) == 0 && timer_create(CLOCK_REALTIME, 0, &after) == 0);
	CHECK(timer_settime(at, TIMER_ABSTIME, &(struct itimerspec){.it_value = {time(0) + 9999}}, 0) == 0);
	CHECK(timer_settime(after, 0, &(struct itimerspec){.it_value = {9999}}, 0) == 0);
	long long wall = due(&at, CLOCK_REALTIME), span = due(&after, CLOCK_MONOTONIC), boot = due(0, CLOCK_REALTIME);
	long long lag = now(CLOCK_REALTIME) - now(CLOCK_MONOTONIC);
	checkpoint();
	checkpoint();
	long long away = now(CLOCK_REALTIME) - now(CLOCK_MONOTONIC) - lag;
	CHECK(llabs(due(&at, CLOCK_REALTIME) - wall) < 300);
	CHECK(due(&after, CLOCK_MONOTONIC) - span > -away / 2);
	CHECK(llabs(due(0, CLOCK_REALTIME) - boot) < away + 30000);
}
