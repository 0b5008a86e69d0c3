// A thread that is cancelled in a long transfer or sleep runs its cleanups, which find their variables. It needs -fexceptions.
static char bytes[4 << 20];
static int ends[2], cleaned;
static atomic_int waiter;

static void clean(int *value) { cleaned += *value; }

static void *sender(void *seven) {
	__attribute__((cleanup(clean))) int value = (long)seven;
	waiter = gettid();
	return (void *)write(ends[1], bytes, sizeof bytes);
}

static void *sleeper(void *seven) {
	__attribute__((cleanup(clean))) int value = (long)seven;
	waiter = gettid();
	return (void *)(long)sleep(1000);
}

static long read_some(void) {
	static char got[1 << 18];
	return read(ends[0], got, sizeof got);
}

static void await_sleep(void) {
	char path[64], text[256] = "";
	for (sprintf(path, "/proc/self/task/%d/status", waiter); !strstr(text, "(sleeping)"); usleep(1000)) {
		int fd = open(path, O_RDONLY);
		CHECK(read(fd, memset(text, 0, sizeof text), sizeof text - 1) > 0 && close(fd) == 0);
	}
}

// It is cancelled once it has been carried on so often, and then either waits for room or has written more.
static void cancel(int kind, int cuts, int moves_on) {
	pthread_t thread;
	void *result;
	cleaned = 0;
	CHECK(!(kind ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)) && !pthread_create(&thread, 0, sender, (void *)7) && read_some() > 0);
	for (int i = 0; i < cuts; i++) {
		await_sleep();
		checkpoint();
		if (moves_on || i + 1 < cuts) CHECK(read_some() > 0);
	}
	await_sleep();
	CHECK(!pthread_cancel(thread) && !pthread_join(thread, &result) && result == PTHREAD_CANCELED && cleaned == 7);
}

static void cancel_sleep(void) {
	pthread_t thread;
	void *result;
	cleaned = waiter = 0;
	CHECK(!pthread_create(&thread, 0, sleeper, (void *)7));
	while (!waiter) usleep(1000);
	await_sleep(), checkpoint(), await_sleep();
	CHECK(!pthread_cancel(thread) && !pthread_join(thread, &result) && result == PTHREAD_CANCELED && cleaned == 7);
}

int main(void) {
	cancel_sleep();
	cancel(0, 1, 0);
	cancel(1, 2, 1);
}
