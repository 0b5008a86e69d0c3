// Answers each line by calling its vDSO's functions, at the offsets that its arguments give.
#include <sys/auxv.h>

int main(int argc, char **argv) {
	long (*f[5])(long, long, long, long, long);
	for (int i = 0; i < 5; i++) f[i] = (void *)(getauxval(AT_SYSINFO_EHDR) + atol(argv[i + 1]));
	for (char c; dprintf(1, "ok\n"), read(0, &c, 1) == 1;) {
		struct timespec before, fast, after;
		struct timeval day;
		unsigned cpu = -1;
		uint64_t random = 0;
		static _Alignas(4096) uint64_t state[512]; // The kernel's function refuses one that crosses a page.
		CHECK(!syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &before) && !f[0](CLOCK_MONOTONIC, (long)&fast, 0, 0, 0));
		CHECK(!syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &after) && before.tv_sec <= fast.tv_sec && fast.tv_sec <= after.tv_sec);
		long now = syscall(SYS_time, 0);
		CHECK(labs(f[1](0, 0, 0, 0, 0) - now) < 600 && !f[2]((long)&day, 0, 0, 0, 0) && labs(day.tv_sec - now) < 600);
		CHECK(!f[3]((long)&cpu, 0, 0, 0, 0) && cpu < 1 << 16);
		CHECK(f[4]((long)&random, 8, 0, (long)state, 0) == 8 && random);
	}
}
