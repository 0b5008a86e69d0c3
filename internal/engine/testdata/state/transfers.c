// Cuts and restores shorten no transfer that would otherwise be whole, but a signal still does.
#include <sys/random.h>
#include <pty.h>

enum { SIZE = 3 << 20, LANES = 3, BIG = 16 << 20 };
static unsigned char data[SIZE];
static int lane[LANES][2], mute[2];
static atomic_int stop;

static void *produce(void *arg) {
	long n = (long)arg;
	CHECK((n == 1 ? send(lane[n][1], data, SIZE, 0) : write(lane[n][1], data, SIZE)) == SIZE);
	return 0;
}

static void *gather(void *arg) {
	static unsigned char got[3];
	CHECK(recv(*(int *)arg, got, 3, MSG_WAITALL) == 3 && memcmp(got, "abc", 3) == 0);
	return 0;
}

static void *draw(void *arg) {
	char *buffer = malloc(BIG);
	int fd = open("/dev/zero", O_RDONLY);
	while (!stop) CHECK(arg ? getrandom(buffer, BIG / 16, 0) == BIG / 16 : read(fd, buffer, BIG) == BIG);
	return 0;
}

static void *be_interrupted(void *arg) {
	CHECK(write(mute[1], data, SIZE) == fcntl(mute[1], F_GETPIPE_SZ));
	return 0;
}

static void ignore(int sig) {}

int main(void) {
	static unsigned char got[SIZE];
	pthread_t t[LANES + 4];
	int pair[2], queued = 0;
	struct termios raw;
	for (int i = 0; i < SIZE; i++) data[i] = i % 251;
	CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, 0) == 0);
	cfmakeraw(memset(&raw, 0, sizeof raw));
	CHECK(pipe(lane[0]) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, lane[1]) == 0 && openpty(&lane[2][0], &lane[2][1], 0, &raw, 0) == 0);
	CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0 && pipe(mute) == 0);
	for (long n = 0; n < LANES; n++) pthread_create(&t[n], 0, produce, (void *)n);
	pthread_create(&t[LANES], 0, gather, pair);
	pthread_create(&t[LANES + 1], 0, draw, 0);
	pthread_create(&t[LANES + 2], 0, draw, t);
	pthread_create(&t[LANES + 3], 0, be_interrupted, 0);
	while (!queued) CHECK(ioctl(mute[0], FIONREAD, &queued) == 0);
	for (int part = 0; part < 3; part++) {
		cut();
		checkpoint();
		CHECK(write(pair[1], &"abc"[part], 1) == 1);
		for (int n = 0; n < LANES; n++) {
			for (ssize_t done = 0, step; done < SIZE / 3; done += step) CHECK((step = read(lane[n][0], got + done, SIZE / 3 - done)) > 0);
			CHECK(memcmp(got, data + part * (SIZE / 3), SIZE / 3) == 0);
		}
	}
	stop = 1;
	while (pthread_tryjoin_np(t[LANES + 3], 0) != 0) pthread_kill(t[LANES + 3], SIGUSR1), usleep(1000);
	for (int i = 0; i < LANES + 3; i++) pthread_join(t[i], 0);
}
