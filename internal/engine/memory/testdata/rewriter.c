// It changes its private copy of a file, drops that, and writes the file anew, again and again. It answers each line.
enum { HEAP = 24 << 20, SIZE = 16 << 10 };
static volatile char heap[HEAP];

int main(void) {
	static char content[SIZE];
	memset(content, 'f', SIZE);
	for (char c;;) {
		int fd = open("/tmp/file", O_RDWR | O_CREAT | O_TRUNC, 0600);
		CHECK(write(fd, content, SIZE) == SIZE);
		volatile char *copy = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0), 'p', SIZE);
		for (int i = 0; i < 64; i++)
			for (long at = 0; at < HEAP; at += 4096) heap[at]++;
		CHECK(copy[0] == 'p' && munmap((void *)copy, SIZE) == 0 && close(fd) == 0);
		if (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 1) CHECK(read(0, &c, 1) == 1 && dprintf(1, "ok\n"));
	}
}
