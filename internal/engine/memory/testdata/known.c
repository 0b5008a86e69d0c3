// known WHAT leaves pages that forks share in a way which a restore does not repeat.
enum { SIZE = 32 << 20 };

static char *filled(size_t size) {
	char *p = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(p != MAP_FAILED);
	return memset(p, 1, size);
}

static void idler(void) {
	if (!fork())
		for (;;) pause();
}

static void orphan(void) {
	pid_t child = fork();
	if (!child) idler(), _exit(0);
	CHECK(waitpid(child, 0, 0) == child);
}

int main(int argc, char **argv) {
	char c, *p = filled(SIZE);
	if (!strcmp(argv[1], "freed")) {
		CHECK(madvise(p, SIZE, MADV_FREE) == 0);
		idler();
	} else {
		// Each of two children leaves orphans, and has children, before and after it rewrites the pages.
		int done[2];
		CHECK(pipe(done) == 0);
		for (int i = 0; i < 2; i++) {
			if (fork() && read(done[0], &c, 1) == 1) continue;
			for (int version = 0; version < 2; version++) memset(p, 2 + 2 * i + version, SIZE), orphan(), idler();
			for (write(done[1], "", 1);;) pause();
		}
	}
	dprintf(1, "ready\n");
	read(0, &c, 1);
}
