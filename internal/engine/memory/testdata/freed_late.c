// freed_late HOW forks, and only then frees 80 MiB. With "again" it has freed and rewritten them before the fork too.
// At a line its child ends, and it fills 80 MiB more, for which the kernel can take the freed ones.
enum { SIZE = 80 << 20 };

static char *filled(void) {
	char *p = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(p != MAP_FAILED);
	return memset(p, 1, SIZE);
}

static void step(char *done) {
	char c;
	dprintf(1, "%s\n", done);
	CHECK(read(0, &c, 1) == 1);
}

int main(int argc, char **argv) {
	char *data = filled();
	if (!strcmp(argv[1], "again")) CHECK(madvise(data, SIZE, MADV_FREE) == 0 && memset(data, 2, SIZE));
	pid_t child = fork();
	while (!child) pause();
	step("forked");
	CHECK(madvise(data, SIZE, MADV_FREE) == 0);
	step("freed");
	CHECK(kill(child, SIGKILL) == 0 && wait(0) == child);
	filled();
}
