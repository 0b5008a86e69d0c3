// After a restore each thread reads its own earlier time, and a later thread starts from zero. That holds
// for one that gets an ended thread's pointer and stack, and for one that clone has made with its parent's pointer.
#include <sched.h>

enum { MS = 1000000, PAST = 300 * MS };
static atomic_int burnt, restored, cloned;

static long long own(void) {
	struct timespec t;
	CHECK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t) == 0);
	return t.tv_sec * 1000LL * MS + t.tv_nsec;
}

static void *old(void *past) {
	while (own() < (long)past) {}
	for (burnt++; !restored;) usleep(10000);
	CHECK(own() >= (long)past && own() < (long)past + PAST);
	return 0;
}

static void *young(void *unused) {
	CHECK(own() < PAST / 2);
	return unused;
}

static int raw(void *unused) {
	young(0), cloned++;
	return syscall(SYS_exit, 0);
}

int main(void) {
	pthread_t threads[2];
	for (long i = 0; i < 2; i++) CHECK(pthread_create(&threads[i], 0, old, (void *)((i + 1) * PAST)) == 0);
	while (own() < PAST) {}
	while (burnt < 2) usleep(1000);
	checkpoint(), checkpoint();
	restored = 1;
	for (int i = 0; i < 2; i++) CHECK(pthread_join(threads[i], 0) == 0);
	CHECK(pthread_create(&threads[0], 0, young, 0) == 0 && pthread_join(threads[0], 0) == 0);
	CHECK(clone(raw, (char *)malloc(1 << 16) + (1 << 16), CLONE_VM | CLONE_THREAD | CLONE_SIGHAND | CLONE_FS | CLONE_FILES, 0) > 0);
	while (!cloned) usleep(1000);
	CHECK(own() >= PAST);
}
