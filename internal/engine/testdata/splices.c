// Waits in a splice to its output, which keeps that pipe locked. It answers each byte of input on its other output.
#include <pthread.h>

static int pair[2];

static void *report(void *unused) {
	for (char c; read(0, &c, 1) == 1;) dprintf(2, "reporting\n");
	return unused;
}

int main(void) {
	pthread_t thread;
	CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0 && pthread_create(&thread, 0, report, 0) == 0);
	CHECK(write(pair[1], "waiting\n", 8) == 8);
	for (;;) CHECK(splice(pair[0], 0, 1, 0, 4096, 0) > 0);
}
