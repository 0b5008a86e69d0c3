// A mapping that is made beside an older one stays apart from it. One mremap over both fails and harms neither. With an argument, it must succeed.
int main(int argc, char **argv) {
	enum { SIZE = 8 << 20, RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED };
	char *p = (char *)0x200000000000;
	CHECK(mmap(p, SIZE, RW, ANON, -1, 0) == p);
	memset(p, 1, SIZE);
	cut_until_tracked(p);
	CHECK(mmap(p + SIZE, SIZE, RW, ANON, -1, 0) == p + SIZE);
	if (argc > 1) {
		CHECK(mremap(p, 2 * SIZE, 3 * SIZE, MREMAP_MAYMOVE) != MAP_FAILED);
		return 0;
	}
	CHECK(mremap(p, 2 * SIZE, 3 * SIZE, MREMAP_MAYMOVE) == MAP_FAILED && errno == EFAULT);
	p[SIZE] = 2;
	checkpoint();
	CHECK(p[0] == 1 && p[SIZE - 1] == 1 && p[SIZE] == 2);
}
