// press takes what is left of the disk when it reads "b", and of the inodes when it reads "i".
// It gives all back when it reads "r". It answers each with "done".
static int files;

static const char *name(int n) {
	static char text[32];
	sprintf(text, "/srv/%d", n);
	return text;
}

static void take_blocks(int fd) {
	off_t end = lseek(fd, 0, SEEK_END);
	for (off_t size = 1 << 30; size >= 4096;)
		if (fallocate(fd, 0, end, size) == 0) end += size;
		else size /= 2;
	CHECK(errno == ENOSPC);
}

static void take_inodes(void) {
	while (mknod(name(files), S_IFREG | 0600, 0) == 0) files++;
	CHECK(errno == ENOSPC);
}

int main(void) {
	int ballast = open("/tmp/ballast", O_RDWR | O_CREAT, 0600);
	CHECK(ballast >= 0);
	for (char c; read(0, &c, 1) == 1; dprintf(1, "done\n")) {
		if (c == 'b') take_blocks(ballast);
		if (c == 'i') take_inodes();
		if (c != 'r') continue;
		CHECK(ftruncate(ballast, 0) == 0);
		while (files > 0) CHECK(unlink(name(--files)) == 0);
	}
}
