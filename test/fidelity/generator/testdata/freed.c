// freed stay|exit gives 4 MiB to MADV_FREE, shares them with a child, and waits. With "exit", both leaders leave that to a thread.
enum { SIZE = 4 << 20 };

static pthread_t leader;

static void *rest(void *after_leader) {
	if (after_leader) CHECK(pthread_join(leader, 0) == 0);
	dprintf(1, "ready\n");
	for (;;) pause();
}

int main(int argc, char **argv) {
	char *p = mmap((void *)0x200000000000, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
	CHECK(madvise(memset(p, 1, SIZE), SIZE, MADV_FREE) == 0);
	CHECK(fork() >= 0);
	if (strcmp(argv[1], "stay") == 0) rest(0);
	leader = pthread_self();
	CHECK(pthread_create(&(pthread_t){0}, 0, rest, p) == 0);
	pthread_exit(0);
}
