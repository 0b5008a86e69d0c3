// forks KIND MIB keeps so much memory, in which each page tells its number, and answers each line once that is checked.
//
//   tasks    forks a child for each task, two at a time
//   pool     forks idle children, which check theirs too. With "w" the parent rewrites its pages, and with "x" the first child exits.
//   lender   frees its pages after it has forked a child, which checks them
//   crowded  has no free descriptor
//   nofiles  may not have any
//   frees    fills and frees three buffers of that size in turn
enum { PAGE = 4096, POOL = 8 };
static long *data, pages, version;

static void fill(void) {
	version++;
	for (long i = 0; i < pages; i++) data[i * PAGE / 8] = i * 16 + version;
}

static void verify(void) {
	for (long i = 0; i < pages; i++) CHECK(data[i * PAGE / 8] == i * 16 + version);
}

static int asked(int timeout) {
	char c = 0;
	if (poll(&(struct pollfd){0, POLLIN}, 1, timeout) == 1) CHECK(read(0, &c, 1) == 1);
	return c;
}

static void tasks(void) {
	for (int live = 0, status;;) {
		if (!fork()) usleep(100000), verify(), _exit(0);
		if (++live == 2) CHECK(wait(&status) > 0 && status == 0 && live--);
		if (asked(0)) dprintf(1, "ok\n");
	}
}

static void pool(void) {
	int go[POOL][2], done[2], first = 0;
	char c;
	CHECK(pipe(done) == 0);
	for (int i = 0; i < POOL; i++) {
		CHECK(pipe(go[i]) == 0);
		if (fork()) continue;
		while (read(go[i][0], &c, 1) == 1 && c != 'x') verify(), write(done[1], &c, 1);
		_exit(0);
	}
	for (; (c = asked(-1)); dprintf(1, "ok\n")) {
		if (c == 'w') fill();
		if (c == 'x') CHECK(write(go[first++][1], &c, 1) == 1 && wait(0) > 0);
		for (int i = first; i < POOL; i++) CHECK(write(go[i][1], "v", 1) == 1 && read(done[0], &c, 1) == 1);
		verify();
	}
}

static void lender(void) {
	int go[2];
	CHECK(pipe(go) == 0);
	char c;
	if (!fork()) {
		for (; read(go[0], &c, 1) == 1; dprintf(1, "ok\n")) verify();
	}
	CHECK(madvise(data, pages * PAGE, MADV_FREE) == 0);
	while ((c = asked(-1))) CHECK(write(go[1], &c, 1) == 1);
}

static void frees(void) {
	for (long *all = data, turn = 0;; turn++) {
		data = all + turn % 3 * pages * PAGE / 8;
		fill(), verify();
		CHECK(madvise(data, pages * PAGE, MADV_FREE) == 0);
		if (asked(20)) dprintf(1, "ok\n");
	}
}

int main(int argc, char **argv) {
	int none = !strcmp(argv[1], "nofiles") ? 0 : 64;
	if (!strcmp(argv[1], "crowded") || !none) {
		CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){none, none}) == 0);
		while (dup(0) >= 0) continue;
	}
	pages = atol(argv[2]) << 8;
	data = mmap(0, 3 * pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	fill();
	if (!strcmp(argv[1], "tasks")) tasks();
	if (!strcmp(argv[1], "pool")) pool();
	if (!strcmp(argv[1], "lender")) lender();
	if (!strcmp(argv[1], "frees")) frees();
	for (char c; read(0, &c, 1) == 1; dprintf(1, "ok\n")) verify();
}
