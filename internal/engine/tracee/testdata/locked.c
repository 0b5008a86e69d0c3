// The main thread's write needs its pipe's lock, which a splice holds until a line of input comes.
enum { SIZE = 1 << 20 };
static char data[SIZE], sink[SIZE];
static int lane[2], pair[2];

static void *hold(void *arg) {
	while (send(pair[1], data, SIZE, MSG_DONTWAIT) > 0) {}
	CHECK(poll(&(struct pollfd){lane[0], POLLIN}, 1, -1) == 1);
	CHECK(write(1, "intact\n", 7) == 7);
	for (;;) CHECK(splice(lane[0], 0, pair[1], 0, SIZE, 0) > 0);
}

static void *drain(void *arg) {
	for (int fd = 0;; fd = pair[0]) CHECK(read(fd, sink, SIZE) > 0);
}

int main(void) {
	pthread_t t;
	CHECK(pipe(lane) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
	pthread_create(&t, 0, hold, 0);
	pthread_create(&t, 0, drain, 0);
	CHECK(write(lane[1], data, SIZE) == SIZE);
	CHECK(write(1, "intact\n", 7) == 7);
	pause();
}
