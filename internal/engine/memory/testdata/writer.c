// writer private|shared|unforked|adopter|direct RATE SIZE fills SIZE bytes of memory, and then
// computes without rest while it writes RATE MiB of random pages a second (0 is
// flat out). It answers each line with its longest stall in ms and the work done.
static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e3 + t.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
	int shared = !strcmp(argv[1], "shared");
	size_t pages = atol(argv[3]) / 4096;
	double per_ms = atof(argv[2]) * 256 / 1000, debt = 0, gap = 0;
	char *p = mmap(0, pages * 4096, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (shared ? MAP_SHARED : MAP_PRIVATE), -1, 0), c;
	CHECK(p != MAP_FAILED && fcntl(0, F_SETFL, O_NONBLOCK) == 0);
	if (!strcmp(argv[1], "unforked")) CHECK(madvise(p, pages * 4096, MADV_DONTFORK) == 0);
	if (!strcmp(argv[1], "adopter")) CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && (fork() == 0 || wait(0) < 0));
	if (!strcmp(argv[1], "direct")) CHECK(open("/tmp/file", O_CREAT | O_RDWR | O_DIRECT, 0600) >= 0);
	memset(p, 1, pages * 4096);
	dprintf(1, "ready\n");
	volatile uint64_t x = 1;
	long work = 0;
	for (double last = now();; work++) {
		for (int i = 0; per_ms && i < 5000; i++) x = x * 6364136223846793005u + 1;
		for (int i = 0; i < 32 && (!per_ms || debt >= 1); i++, debt--) {
			x = x * 6364136223846793005u + 1;
			memset(p + (x >> 33) % pages * 4096, x >> 20, 4096);
		}
		if (work % 16 == 0 && read(0, &c, 1) == 1) dprintf(1, "%f %ld\n", gap, work), gap = work = 0;
		double t = now();
		debt += (t - last) * per_ms;
		if (t - last > gap) gap = t - last;
		last = t;
	}
}
