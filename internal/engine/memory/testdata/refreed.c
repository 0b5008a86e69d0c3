// refreed HOW frees 48 MiB, writes some of those pages again, and forks. Both then write more of them. At each line they check
// that those have their bytes, and it begins anew. Its pages are "huge", "hidden", or "lent" and freed again by the parent alone. Or it is "restless" and waits for no line.
enum { PAGE = 4096, PAGES = 48 << 8, HUGE = 512 };

static char *data, want[PAGES], freed[PAGES];

static void rewrite(int runs, char value) {
	for (; runs > 0; runs--)
		for (int at = rand() % PAGES, n = 1 + rand() % 40; n > 0 && at < PAGES; n--, at++) memset(data + at * PAGE, want[at] = value, PAGE), freed[at] = 0;
}

static void verify(void) {
	CHECK(mprotect(data, PAGES * PAGE, PROT_READ | PROT_WRITE) == 0);
	for (int at = 0; at < PAGES; at++) CHECK(data[at * PAGE] == want[at] || (freed[at] && !data[at * PAGE]));
}

int main(int argc, char **argv) {
	int huge = !strcmp(argv[1], "huge"), restless = !strcmp(argv[1], "restless"), runs = huge ? 3 : 60;
	data = mmap(0, (PAGES + HUGE) * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	data += -(uintptr_t)data % (HUGE * PAGE);
	if (huge) madvise(data, PAGES * PAGE, MADV_HUGEPAGE);
	for (int pair[2], status;;) {
		char c;
		memset(data, 1, PAGES * PAGE), memset(want, 1, PAGES), memset(freed, 1, PAGES);
		CHECK(madvise(data, PAGES * PAGE, MADV_FREE) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
		rewrite(runs, 2);
		pid_t child = fork();
		if (!child) srand(rand());
		rewrite(runs, child ? 3 : 4);
		if (child && !strcmp(argv[1], "lent")) CHECK(memset(freed, 1, PAGES) && madvise(data, PAGES * PAGE, MADV_FREE) == 0);
		if (!strcmp(argv[1], "hidden")) CHECK(mprotect(data, PAGES * PAGE, PROT_NONE) == 0);
		if (!child) {
			CHECK(write(pair[1], "", 1) == 1 && read(pair[1], &c, 1) == 1);
			verify(), _exit(0);
		}
		CHECK(read(pair[0], &c, 1) == 1);
		dprintf(1, "forked\n");
		for (int i = 0; restless && i < 100; i++) usleep(1000), rewrite(1, 5);
		CHECK((restless || read(0, &c, 1) == 1) && write(pair[0], "", 1) == 1 && wait(&status) == child && status == 0);
		verify(), close(pair[0]), close(pair[1]);
	}
}
