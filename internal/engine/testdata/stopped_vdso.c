// No clock goes back in a call that a restore finds at whichever instruction. The arguments are the clock and the holder.
#include "stepped.h"

static clockid_t chosen;

static long long now(void) {
	struct timespec t;
	if (chosen < 0) return time(0);
	CHECK(clock_gettime(chosen, &t) == 0);
	return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static void child(void) {
	long long before = now();
	begin_steps();
	long long read = now();
	end_steps();
	CHECK(before <= read && read <= now());
}

int main(int argc, char **argv) {
	chosen = atoi(argv[1]);
	stop_at_each_step(argc > 2 ? argv[2] : "job", child);
}
