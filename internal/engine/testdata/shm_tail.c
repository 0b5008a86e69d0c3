// A file of /dev/shm keeps what is written through a mapping between its end and the end of that page, as on tmpfs.
int main(void) {
	int fd = shm_open("tail", O_RDWR | O_CREAT, 0600);
	CHECK(fd >= 0 && ftruncate(fd, 100) == 0);
	volatile char *p = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	p[200] = 1;
	checkpoint();
	CHECK(p[200] == 1);
}
