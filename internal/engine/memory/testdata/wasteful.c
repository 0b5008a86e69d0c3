// wasteful WHAT leaves pages that forks share in a way which is hard to repeat. Then, for each line, it fills that many more MiB.
// For a 0 it gives up all its memory and children, and for a -1 its children first check their buffers. For a -2 it begins again.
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

static int release[2];

static uint64_t digest(char **buffers, int count, long size) {
	uint64_t sum = 0;
	for (int b = 0; b < count; b++)
		for (long at = 0; at < size; at += 4096) sum = sum * 1099511628211 + buffers[b][at];
	return sum;
}

// keeper makes a child that checks some buffers once it is released.
static void keeper(char **buffers, int count, long size) {
	uint64_t before = digest(buffers, count, size);
	char c;
	if (fork()) return;
	CHECK(close(release[1]) == 0 && read(release[0], &c, 1) == 0);
	_exit(digest(buffers, count, size) != before);
}

static char *move(char *from, size_t size, char *to, int how) {
	CHECK(mremap(from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED | how, to) == to);
	return to;
}

// mix makes buffers of one origin. Before each fork it deals their stripes out anew, and the kernel joins those of each buffer.
static void mix(char *p, long size) {
	enum { BUFFERS = 4, FORKS = 8, STRIPE = 128 << 10 };
	char *buffers[BUFFERS], *to = mmap(0, (FORKS + 2) * BUFFERS * 2 * size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (int b = 0; b < BUFFERS; b++) buffers[b] = move(memset(p, 2 + b, size), size, to += 2 * size, MREMAP_DONTUNMAP);
	for (int n = 0; n < FORKS; n++, keeper(buffers, BUFFERS, size)) {
		for (long at = 0; at < size; at += STRIPE)
			for (int b = 0, by = rand(); b < BUFFERS; b++) move(buffers[b] + at, STRIPE, to + (1 + (b + by % BUFFERS) % BUFFERS) * 2 * size + at, 0);
		for (int b = 0; b < BUFFERS; b++) buffers[b] = to += 2 * size;
	}
}

int main(int argc, char **argv) {
	char c, *p = filled(SIZE + 4096);
	CHECK(pipe(release) == 0);
	if (!strcmp(argv[1], "freed")) {
		CHECK(madvise(filled(2 * SIZE), 2 * SIZE, MADV_FREE) == 0);
		idler();
	} else if (!strcmp(argv[1], "moves") || !strcmp(argv[1], "shuffles")) {
		// Between two forks it moves all pages but one away, and fills their old place. In a shuffle, those of earlier times move again.
		int moves = atoi(argv[2]), shuffles = !strcmp(argv[1], "shuffles");
		char *room = mmap(0, (moves + 1) * (moves + 1) * 2L * SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		CHECK(mremap(p, SIZE + 4096, SIZE + 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room) == room);
		char *moved[moves + 1], *to = room + (moves + 1) * (moves + 1) * 2L * SIZE;
		moved[0] = room;
		keeper(moved, 1, SIZE);
		for (int n = 0; n < moves; n++, moved[n] = room, keeper(moved, n + 1, SIZE)) {
			for (int i = 0; i < n && shuffles; i++) moved[i] = move(moved[i], SIZE, to -= 2 * SIZE, 0);
			moved[n] = move(room, SIZE, to -= 2 * SIZE, MREMAP_DONTUNMAP);
			memset(room, 2 + n, SIZE);
		}
	} else if (!strcmp(argv[1], "mixes")) {
		// It has buffers of so many MiB, and so many other mappings.
		for (int n = atoi(argv[3]); n > 0; n--) CHECK(mmap(0, 4096, n % 2 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
		mix(p, atol(argv[2]) << 20);
	} else if (!strcmp(argv[1], "versions")) {
		// Each version of a small buffer stays in two children.
		enum { SMALL = 1 << 20 };
		CHECK(munmap(p + SMALL, SIZE + 4096 - SMALL) == 0);
		for (int n = 0; n < 80; n++) memset(p, 2 + n, SMALL), keeper(&p, 1, SMALL), keeper(&p, 1, SMALL);
	} else if (!strcmp(argv[1], "grows")) {
		// As realloc and malloc do: a buffer moves, and another takes its place. Only then are there forks.
		char *to = mmap(0, SIZE + 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		CHECK(mremap(p, SIZE + 4096, SIZE + 4096, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to) == to);
		memset(p, 2, SIZE);
		for (int i = 0; i < 4; i++) idler();
	} else if (!strcmp(argv[1], "pool")) {
		for (int i = 0; i < 40; i++) idler();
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
	int more = 0;
	for (; scanf("%d", &more) == 1 && more > 0; dprintf(1, "filled\n")) filled((size_t)more << 20);
	if (more == -1) {
		close(release[1]);
		for (int status; wait(&status) > 0;) CHECK(status == 0);
		dprintf(1, "right\n");
	}
	for (kill(-1, SIGKILL); wait(0) > 0;) {}
	if (more == -2) execv(argv[0], argv);
	execlp("sh", "sh", "-c", "echo small; exec cat", NULL);
}
