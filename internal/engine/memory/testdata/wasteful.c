// wasteful WHAT leaves pages that forks share in a way which is hard to repeat. Then, for each line, it fills that many more MiB.
// For a 0 it gives up all its memory and children.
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
	} else if (!strcmp(argv[1], "moves") || !strcmp(argv[1], "shuffles")) {
		// Between two forks it moves all pages but one away, and fills their old place. In a shuffle, those of earlier times move again.
		int moves = atoi(argv[2]), shuffles = !strcmp(argv[1], "shuffles");
		char *room = mmap(0, (moves + 1) * (moves + 1) * 2L * SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		CHECK(mremap(p, SIZE + 4096, SIZE + 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room) == room);
		char *moved[moves + 1], *to = room + (moves + 1) * (moves + 1) * 2L * SIZE;
		idler();
		for (int n = 0; n < moves; n++, idler()) {
			for (int i = 0; i < n && shuffles; i++) moved[i] = mremap(moved[i], SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, to -= 2 * SIZE);
			moved[n] = mremap(room, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to -= 2 * SIZE);
			CHECK(moved[n] == to);
			memset(room, 2 + n, SIZE);
		}
	} else if (!strcmp(argv[1], "grows")) {
		// As realloc and malloc do: a buffer moves, and another takes its place. Only then are there forks.
		char *to = mmap(0, SIZE + 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		CHECK(mremap(p, SIZE + 4096, SIZE + 4096, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to) == to);
		memset(p, 2, SIZE);
		for (int i = 0; i < 4; i++) idler();
	} else if (!strcmp(argv[1], "alike")) {
		// Each child writes its own copy, and each page is by chance like that of some others.
		int done[2];
		CHECK(pipe(done) == 0);
		for (int i = 0; i < 8; i++) {
			if (fork() && read(done[0], &c, 1) == 1) continue;
			srand(i + 1);
			for (int at = 0; at < SIZE; at += 4096) memset(p + at, 2 + rand() % 2, 4096);
			for (write(done[1], "", 1);;) pause();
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
	for (int more; scanf("%d", &more) == 1 && more > 0; dprintf(1, "filled\n")) filled((size_t)more << 20);
	for (kill(-1, SIGKILL); wait(0) > 0;) {}
	execlp("sh", "sh", "-c", "echo small; exec cat", NULL);
}
