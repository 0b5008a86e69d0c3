// No processor-time clock goes back, even for threads that read them all the time. A new child starts from zero.
#include <sys/times.h>

static atomic_int over;
static clockid_t first_thread;

static long long now(clockid_t clock) {
	struct timespec t;
	CHECK(clock_gettime(clock, &t) == 0 && t.tv_nsec < 1000000000);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static long long used(int who, int system) {
	struct rusage r;
	CHECK(getrusage(who, &r) == 0 && r.ru_utime.tv_usec < 1000000);
	return (system ? r.ru_stime : r.ru_utime).tv_sec * 1000000LL + (system ? r.ru_stime : r.ru_utime).tv_usec;
}

static long long shown(int field) {
	char line[2048] = "", *at;
	int fd = open("/proc/self/stat", O_RDONLY);
	CHECK(read(fd, line, sizeof line - 1) > 0 && close(fd) == 0 && (at = strrchr(line, ')')));
	while (field-- > 2) at = strchr(at + 1, ' ');
	return atoll(at);
}

static void *watch(void *arg) {
	long long last[15] = {0};
	for (int again = 2; again; again -= over) {
		struct tms t;
		times(&t);
		long long next[] = {
			now(CLOCK_PROCESS_CPUTIME_ID), now(CLOCK_THREAD_CPUTIME_ID), now(first_thread), now(CLOCK_MONOTONIC), clock(), used(RUSAGE_SELF, 0),
			used(RUSAGE_SELF, 1), used(RUSAGE_THREAD, 0), used(RUSAGE_CHILDREN, 0) + used(RUSAGE_CHILDREN, 1), t.tms_utime, t.tms_stime, t.tms_cutime + t.tms_cstime,
			shown(14), shown(15), shown(16) + shown(17),
		};
		for (int i = 0; i < 15; last[i] = next[i], i++)
			if (next[i] < last[i]) dprintf(2, "FAIL: reading %d went from %lld to %lld\n", i, last[i], next[i]), _exit(1);
	}
	return 0;
}

int main(void) {
	pthread_t threads[2];
	int status;
	if (!fork()) { while (now(CLOCK_PROCESS_CPUTIME_ID) < 30e6) {} _exit(0); }
	CHECK(wait(0) > 0 && pthread_getcpuclockid(pthread_self(), &first_thread) == 0);
	long long began = now(CLOCK_MONOTONIC);
	for (int i = 0; i < 2; i++) pthread_create(&threads[i], 0, watch, 0);
	while (now(CLOCK_PROCESS_CPUTIME_ID) < 200e6) usleep(1000);
	for (int i = 0; i < 4; i++) checkpoint(), usleep(10000);
	over = 1;
	for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
	CHECK(now(CLOCK_THREAD_CPUTIME_ID) < now(CLOCK_MONOTONIC) - began + 100e6);
	CHECK(llabs(shown(14) + shown(15) - now(CLOCK_PROCESS_CPUTIME_ID) / 10000000) < 15);
	CHECK(clock_gettime(99, &(struct timespec){0}) == -1 && errno == EINVAL && getrusage(99, &(struct rusage){0}) == -1 && errno == EINVAL);
	if (!fork()) _exit(now(CLOCK_PROCESS_CPUTIME_ID) > 100e6 || used(RUSAGE_CHILDREN, 0));
	CHECK(wait(&status) > 0 && status == 0);
}
