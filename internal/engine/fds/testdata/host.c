// Holds the host's file argv[1] open and mapped, and prints what it sees of it on each line of input.
int main(int argc, char **argv) {
	int fd = open(argv[1], O_RDONLY);
	char *map = mmap(0, 8192, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0), c, text[8], link[256] = {0};
	CHECK(map != MAP_FAILED);
	while (read(0, &c, 1) == 1) {
		CHECK(pread(fd, text, 7, 0) == 7 && readlink("/proc/self/fd/3", link, 255) > 0 && !strcmp(link, argv[1]));
		dprintf(1, "%c: %.7s, %.7s\n", c, text, map);
	}
}
