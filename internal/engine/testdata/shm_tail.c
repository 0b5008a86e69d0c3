// As on ext4, a flush clears what was written through a mapping behind the end of a file in /dev/shm, and nothing else.
int main(void) {
	int fd = shm_open("tail", O_RDWR | O_CREAT, 0600);
	CHECK(fd >= 0 && ftruncate(fd, 100) == 0);
	volatile char *p = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	p[99] = p[200] = 1;
	checkpoint();
	CHECK(p[99] == 1 && p[200] == 0 && lseek(fd, 0, SEEK_END) == 100);
}
