// wasteful WHAT leaves pages that forks share in a way which is hard to repeat. Then, for each line, it fills that many more MiB.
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
	char c, *p = filled(SIZE + 4096);
	if (!strcmp(argv[1], "freed")) {
		CHECK(madvise(filled(2 * SIZE), 2 * SIZE, MADV_FREE) == 0);
		idler();
	} else if (!strcmp(argv[1], "moves")) {
		// Between two forks it moves all pages but one away, and fills their old place.
		int moves = atoi(argv[2]);
		char *room = mmap(0, (moves + 1) * 2L * SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		CHECK(mremap(p, SIZE + 4096, SIZE + 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room) == room);
		for (idler(); moves > 0; moves--, idler()) {
			char *to = room + moves * 2L * SIZE;
			CHECK(mremap(room, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to) == to);
			memset(room, 1 + moves, SIZE);
		}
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
	for (int more; scanf("%d", &more) == 1; dprintf(1, "filled\n")) filled((size_t)more << 20);
}
