// Uses up a hard limit on its address space ("space") or its data, and is saved like that.

static void *nap(void *unused) {
	for (;;) pause();
	return unused;
}

// mapped returns the size of the address space, in pages.
static long mapped(void) {
	char text[64] = "";
	int fd = open("/proc/self/statm", O_RDONLY);
	CHECK(read(fd, text, sizeof text - 1) > 0 && close(fd) == 0);
	return atol(text);
}

static void *page(void) { return mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(int argc, char **argv) {
	int resource = strcmp(argv[1], "space") ? RLIMIT_DATA : RLIMIT_AS;
	struct rlimit limit = {96 << 20, 96 << 20}, now;
	CHECK(pthread_create(&(pthread_t){0}, 0, nap, 0) == 0 && setrlimit(resource, &limit) == 0);
	dprintf(1, "filling\n");
	long *last = 0;
	for (long *next; (next = page()) != MAP_FAILED;) last = next;
	*last = 42;
	long before = mapped();
	for (int i = 0; i < 3; i++) cut();
	CHECK(mapped() == before);
	for (int i = 0; i < 2; i++) checkpoint();
	CHECK(*last == 42 && page() == MAP_FAILED && getrlimit(resource, &now) == 0 && now.rlim_cur == limit.rlim_cur && now.rlim_max == limit.rlim_max);
}
