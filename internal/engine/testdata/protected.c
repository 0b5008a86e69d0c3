// Has data in pages that it may not read or write: anonymous ones, and private ones of a file.

enum { size = 8 << 20 };

int main(void) {
	int fd = open("/app/file", O_RDWR | O_CREAT, 0600);
	CHECK(ftruncate(fd, size) == 0);
	char *areas[] = {
		mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
		mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0),
	};
	for (int lap = 1; lap <= 2; lap++) {
		for (int i = 0; i < 2; i++) {
			for (int at = 0; at < size; at++) areas[i][at] = at / 4093 + lap;
			CHECK(mprotect(areas[i], size, PROT_NONE) == 0);
		}
		checkpoint();
		for (int i = 0; i < 2; i++) {
			CHECK(mprotect(areas[i], size, PROT_READ | PROT_WRITE) == 0);
			for (int at = 0; at < size; at++) CHECK(areas[i][at] == (char)(at / 4093 + lap));
		}
	}
}
