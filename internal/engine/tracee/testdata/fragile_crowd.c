// Has a child, and many threads in epoll_wait. It answers each line of input, unless one of those calls has failed.
// After the line "s", its first thread does nothing but read the clock.
enum { CROWD = 40 };
static atomic_int waiters[CROWD], spinning;

static void *wait_for_ever(void *slot) {
	int epoll = epoll_create1(0);
	*(atomic_int *)slot = gettid();
	CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) > 0);
	return 0;
}

static void await_sleep(atomic_int *waiter) {
	for (char path[64], text[16] = ""; atoi(text) != SYS_epoll_wait; usleep(100)) {
		sprintf(path, "/proc/self/task/%d/syscall", *waiter);
		int fd = open(path, O_RDONLY);
		if (fd >= 0) CHECK(read(fd, text, sizeof text - 1) > 0 && close(fd) == 0);
	}
}

static void *answer(void *unused) {
	char line[8];
	do for (int i = 0; i < CROWD; i++) await_sleep(&waiters[i]);
	while (write(1, "intact\n", 7) && read(0, line, sizeof line) > 0 && line[0] != 's');
	return unused;
}

// While pthread_create blocks SIGCHLD in the first thread, the kernel would wake a waiter for it.
static void *take_over(void *unused) {
	while (!spinning) usleep(100);
	return answer(unused);
}

int main(void) {
	if (!fork()) for (;;) pause();
	for (int i = 0; i < CROWD; i++) CHECK(pthread_create(&(pthread_t){0}, 0, wait_for_ever, &waiters[i]) == 0);
	answer(0);
	CHECK(pthread_create(&(pthread_t){0}, 0, take_over, 0) == 0);
	spinning = 1;
	for (struct timespec t;;) clock_gettime(CLOCK_MONOTONIC, &t);
}
