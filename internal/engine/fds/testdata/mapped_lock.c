// Holds a lock through a mapping alone, until it gets a line.
#include <sys/file.h>

int main(int argc, char **argv) {
	int fd = open("/tmp/f", O_RDWR | O_CREAT, 0600);
	char c, *p = mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0);
	CHECK(!(strcmp(argv[1], "FLOCK") ? fcntl(fd, F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK}) : flock(fd, LOCK_EX)) && !close(fd));
	dprintf(1, "locked\n");
	CHECK(read(0, &c, 1) == 1 && !munmap(p, 4096));
	dprintf(1, "free\n");
	pause();
}
