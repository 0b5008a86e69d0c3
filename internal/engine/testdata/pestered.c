// Long writes go on, and the first thread waits, until a line of input. None may end early.
enum { SIZE = 1 << 20 };

static void *writer(void *fd) {
	static char bytes[SIZE];
	for (;;) CHECK(write((long)fd, bytes, SIZE) == SIZE);
}

static void *reader(void *fd) {
	for (char bytes[16384];; usleep(500)) CHECK(read((long)fd, bytes, sizeof bytes) > 0);
}

int main(void) {
	pthread_t thread;
	int epoll = epoll_create1(0);
	for (int i = 0, ends[2]; i < 6; i++) {
		CHECK(!(i % 2 ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends)));
		CHECK(!pthread_create(&thread, 0, writer, (void *)(long)ends[1]) && !pthread_create(&thread, 0, reader, (void *)(long)ends[0]));
	}
	dprintf(1, "running\n");
	CHECK(!epoll_ctl(epoll, EPOLL_CTL_ADD, 0, &(struct epoll_event){EPOLLIN}) && epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) == 1);
}
