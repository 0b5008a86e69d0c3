// Answers each line of input, unless its second thread's epoll_wait has failed. With an argument, it repeats that after EINTR.
static atomic_int waiter;

static void *wait_for_ever(void *repeats) {
	int epoll = epoll_create1(0);
	waiter = gettid();
	for (;;) CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) < 0 && errno == EINTR && repeats);
}

// await_sleep returns once that thread is in its call.
static void await_sleep(void) {
	for (char path[64], text[16] = ""; atoi(text) != SYS_epoll_wait; usleep(100)) {
		sprintf(path, "/proc/self/task/%d/syscall", waiter);
		int fd = open(path, O_RDONLY);
		if (fd >= 0) CHECK(read(fd, text, sizeof text - 1) > 0 && close(fd) == 0);
	}
}

int main(int argc, char **argv) {
	CHECK(pthread_create(&(pthread_t){0}, 0, wait_for_ever, argv[1]) == 0);
	char c;
	do await_sleep();
	while (write(1, "intact\n", 7) && read(0, &c, 1) == 1);
}
