// Each story is a known issue: an ordinary state that is refused, or a call that a cut or restore changes.
#include <sys/ptrace.h>

static void sockets(void) {
	struct rlimit files = {10000, 10000};
	CHECK(setrlimit(RLIMIT_NOFILE, &files) == 0);
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	struct sockaddr at;
	CHECK(!listen(listener, 1) && !getsockname(listener, &at, &(socklen_t){sizeof at}));
	for (int i = 0; i < 4500; i++) CHECK(!connect(socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at) && accept(listener, 0, 0) >= 0);
	dprintf(1, "ready\n");
	for (;;) pause();
}

static char bytes[1 << 20];
static int ends[2];

static void *send_two(void *unused) {
	struct iovec all = {bytes, sizeof bytes};
	struct mmsghdr two[2] = {{{.msg_iov = &all, .msg_iovlen = 1}}, {{.msg_iov = &all, .msg_iovlen = 1}}};
	CHECK(sendmmsg(ends[1], two, 2, 0) == 2 && two[0].msg_len == sizeof bytes && !close(ends[1]));
	return 0;
}

static void half_sent(void) {
	pthread_t thread;
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !pthread_create(&thread, 0, send_two, 0) && read(ends[0], bytes, 1) == 1);
	cut();
	while (read(ends[0], bytes, sizeof bytes) > 0) {}
	CHECK(!pthread_join(thread, 0));
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "stranger")) { // It has no right to set its ids again.
		if (!fork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || setresuid(1, 2, 2) || raise(SIGUSR1));
		CHECK(wait(0) > 0);
	}
	if (!strcmp(argv[1], "sockets")) sockets();
	if (!strcmp(argv[1], "half_sent")) half_sent();
	cut();
}
