// freed gives 4 MiB to MADV_FREE, shares them with a child, and waits.
enum { SIZE = 4 << 20 };

int main(void) {
	char *p = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(madvise(memset(p, 1, SIZE), SIZE, MADV_FREE) == 0);
	if (fork()) dprintf(1, "ready\n");
	pause();
}
