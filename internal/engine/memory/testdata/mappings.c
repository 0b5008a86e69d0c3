// mappings KIND COUNT makes that many mappings, each with a page of its own, and waits. They are
// anonymous, guarded, of one file, or of as many files. With "forked", a child shares them.
int main(int argc, char **argv) {
	int count = atoi(argv[2]), files = !strcmp(argv[1], "files"), fd = -1;
	char *p = mmap(0, 4L * 4096 * count, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), name[32];
	CHECK(munmap(p, 4L * 4096 * count) == 0);
	for (int i = 0; i < count; i++, p += 4 * 4096) {
		if (files || (i == 0 && !strcmp(argv[1], "file"))) {
			sprintf(name, "/tmp/%d", i);
			close(fd);
			CHECK((fd = open(name, O_RDWR | O_CREAT, 0600)) >= 0 && ftruncate(fd, 8192) == 0);
		}
		CHECK(mmap(p, 8192, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0) == p);
		*(int *)p = i + 1;
		if (!strcmp(argv[1], "guarded")) madvise(p + 4096, 4096, 102);
	}
	if (strcmp(argv[1], "forked") || fork()) dprintf(1, "ready\n");
	pause();
}
