// A thread waits for five seconds. A line of input then makes its timeout an hour, which the kernel reads only if the call is made again.
static struct timespec span = {5};
static _Atomic int tid;

static void *sleeper(void *unused) {
	sigset_t none;
	sigemptyset(&none);
	tid = gettid();
	CHECK(syscall(SYS_rt_sigtimedwait, &none, 0, &span, 8) == -1 && errno == EAGAIN);
	return unused;
}

// begun reports whether the wait has begun, or is even over.
static int begun(void) {
	char text[256] = "";
	if (!tid) return 0;
	sprintf(text, "/proc/self/task/%d/stat", tid);
	int fd = open(text, O_RDONLY), got = read(fd, text, sizeof text - 1);
	close(fd);
	return got <= 0 || strstr(text, ") S ");
}

int main(void) {
	pthread_t thread;
	char c;
	CHECK(pthread_create(&thread, 0, sleeper, 0) == 0);
	while (!begun()) usleep(1000);
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1);
	span.tv_sec = 3600;
	dprintf(1, "longer\n");
	CHECK(read(0, &c, 1) == 1 && pthread_join(thread, 0) == 0);
}
