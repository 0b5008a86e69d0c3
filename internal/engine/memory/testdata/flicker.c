// Keeps replacing a mapping with one that a fork gets whole, wiped, or not at all. It answers
// each line once it has checked one. Its other mappings make smaps too slow for a pause.
int main(void) {
	char *p = mmap(0, 1200 * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), c;
	for (int i = 2; i < 1200; i += 2) CHECK(mprotect(p + i * 4096, 4096, PROT_READ) == 0);
	memset(malloc(8 << 20), 1, 8 << 20);
	CHECK(fcntl(0, F_SETFL, O_NONBLOCK) == 0);
	for (int i = 0, status;; i = (i + 1) % 3) {
		int asked = read(0, &c, 1) == 1;
		CHECK(mmap(p, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == p);
		CHECK(madvise(p, 4096, (int[]){MADV_NORMAL, MADV_WIPEONFORK, MADV_DONTFORK}[i]) == 0);
		*p = 1;
		usleep(1500);
		if (fork() == 0) _exit(msync(p, 4096, MS_ASYNC) ? 2 : !*p);
		CHECK(wait(&status) > 0 && WEXITSTATUS(status) == i);
		if (asked) dprintf(1, "ok\n");
	}
}
