// Two pairs of forks share more mappings between them than one process may have.
enum { COUNT = 33000, PAGE = 4096 };

static long *place(int pair, long i) { return (long *)((1L << (40 + pair)) + 2 * i * PAGE); }

int main(void) {
	int go[2], status;
	CHECK(pipe(go) == 0);
	for (int pair = 0; pair < 2; pair++) {
		for (long i = 0; i < COUNT; i++) *(long *)mmap(place(pair, i), PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) = i + 1;
		for (int n = 0; n < 2; n++) {
			if (fork()) continue;
			CHECK(read(go[0], &status, 1) == 1);
			for (long i = 0; i < COUNT; i++) CHECK(*place(pair, i) == i + 1);
			_exit(0);
		}
		CHECK(munmap(place(pair, 0), 2L * COUNT * PAGE) == 0);
	}
	checkpoint();
	CHECK(write(go[1], "1234", 4) == 4);
	while (wait(&status) > 0) CHECK(status == 0);
}
