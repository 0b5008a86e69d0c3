// Stays in a vfork until a line of input comes, while other threads sleep in calls that a stop would break.
static void *wait_in_epoll(void *arg) {
	CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1) == 1);
	return 0;
}

static void *write_to_pipe(void *arg) {
	static char plenty[1 << 20];
	int ends[2];
	CHECK(pipe(ends) == 0 && write(ends[1], plenty, sizeof plenty) == sizeof plenty);
	return 0;
}

int main(void) {
	char c;
	pthread_create(&(pthread_t){0}, 0, write_to_pipe, 0);
	pthread_create(&(pthread_t){0}, 0, wait_in_epoll, 0);
	if (!vfork()) _exit(write(1, "intact\n", 7) != 7 || read(0, &c, 1) != 1);
	while (dprintf(1, "intact\n"), read(0, &c, 1) == 1) {}
}
