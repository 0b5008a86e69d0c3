// As before Linux 6.17, one mremap moves only one mapping. A program can fall back on a call for each.
int main(void) {
	enum { SIZE = 8 << 20, ANON = MAP_PRIVATE | MAP_ANONYMOUS, MOVE = MREMAP_MAYMOVE | MREMAP_FIXED };
	char *p = mmap(0, 4 * SIZE, PROT_READ | PROT_WRITE, ANON, -1, 0), *to = p + 2 * SIZE;
	memset(p, 1, 2 * SIZE);
	CHECK(mprotect(p, SIZE, PROT_READ) == 0);
	cut_until_tracked(p);
	CHECK(mremap(p, 2 * SIZE, 2 * SIZE, MOVE, to) == MAP_FAILED && errno == EFAULT);
	CHECK(mremap(p, SIZE, SIZE, MOVE, to) == to && mremap(p + SIZE, SIZE, SIZE, MOVE, to + SIZE) == to + SIZE);
	checkpoint();
	CHECK(to[0] == 1 && to[2 * SIZE - 1] == 1);
}
