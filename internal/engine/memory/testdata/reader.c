// reader fills 128 MiB. At each line, it reads a page in every fortieth of that, and prints how often it had to wait for one.
int main(void) {
	enum { SIZE = 128 << 20 };
	char *p = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, SIZE), c;
	CHECK(madvise(p, SIZE, MADV_NOHUGEPAGE) == 0);
	for (dprintf(1, "ready\n"); read(0, &c, 1) == 1;) {
		struct rusage before, after;
		getrusage(RUSAGE_SELF, &before);
		for (int i = 0; i < 40; i++) CHECK(((volatile char *)p)[SIZE / 40 * i] == 1);
		getrusage(RUSAGE_SELF, &after);
		dprintf(1, "waited %ld times\n", after.ru_nvcsw - before.ru_nvcsw);
	}
}
