// A thread writes to a pipe, and blocks: with the argument "full" before its first byte, and else after some.
// A line of input has the pipe read. Every byte must come once, and the write must return their number.
enum { SIZE = 1 << 20 };
static unsigned char data[SIZE];
static int ends[2];

static void *drain(void *ahead) {
	unsigned char b[4096];
	CHECK(write(1, "intact\n", 7) == 7 && read(0, b, 1) == 1);
	for (long at = -(long)ahead, n; at < SIZE;) {
		CHECK((n = read(ends[0], b, sizeof b)) > 0);
		for (long i = 0; i < n; i++, at++) CHECK(at < 0 || b[i] == data[at]);
	}
	return 0;
}

int main(int argc, char **argv) {
	pthread_t t;
	for (int i = 0; i < SIZE; i++) data[i] = i % 251;
	CHECK(pipe(ends) == 0);
	long ahead = argc > 1 ? write(ends[1], data, fcntl(ends[1], F_GETPIPE_SZ)) : 0;
	CHECK(!pthread_create(&t, 0, drain, (void *)ahead) && write(ends[1], data, SIZE) == SIZE && !pthread_join(t, 0));
	CHECK(write(1, "intact\n", 7) == 7);
	pause();
}
