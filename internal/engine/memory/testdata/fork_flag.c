// For each line it says whether a flag, a short secret in one page and one of two are still in their MADV_WIPEONFORK memory.
int main(void) {
	char *p = mmap(0, 6 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *flag = p, *key = p + 2 * 4096, *large = p + 4 * 4096, c;
	CHECK(madvise(flag, 4096, MADV_WIPEONFORK) == 0 && madvise(key, 4096, MADV_WIPEONFORK) == 0 && madvise(large, 2 * 4096, MADV_WIPEONFORK) == 0);
	*flag = *large = 1;
	memset(key, 1, 4);
	for (dprintf(1, "ready\n"); read(0, &c, 1) == 1;) dprintf(1, "%d %d %d\n", *(volatile char *)flag, *(volatile char *)key, *(volatile char *)large);
}
