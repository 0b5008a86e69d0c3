// It holds many descriptors.
#include "kinds.h"
#include <netinet/in.h>
#include <sys/sendfile.h>

static int raise_limit(void) {
	struct rlimit most;
	OK(getrlimit(RLIMIT_NOFILE, &most));
	most.rlim_cur = most.rlim_max;
	OK(setrlimit(RLIMIT_NOFILE, &most));
	return most.rlim_max;
}

static void pipes(void) {
	int p[2];
	for (int left = raise_limit() / 2 + 100; left > 0; left--) OK(pipe(p)), put(p[1], "x"), close(p[1]);
	checkpoint();
	CHECK(gives(p[0], "x") && gives(p[0], ""));
}

// A restore takes two of the worker's descriptors for each.
static void deleted(void) {
	int most = raise_limit(), fd = 0;
	while (fd < most * 5 / 8) fd = create("f", ""), OK(unlink("f"));
	refused("too many for the worker");
	for (; fd > most * 5 / 16; fd--) close(fd);
	cut();
	for (; fd > 64; fd--) close(fd);
	checkpoint();
	CHECK(shows(fd, "/tmp/t/f (deleted)"));
}

static void copies(void) {
	int each = raise_limit() > 16384 ? 10000 : 1000, pids[270], n = 270000 / each;
	for (int i = 0; i < each; i++) OK(dup(0));
	for (int i = 0; i < n; i++)
		if (!(pids[i] = OK(fork()))) pause();
	refused("memory limit allows");
	for (int i = 0; i < n; i++) kill(pids[i], SIGKILL), wait(0);
	cut();
}

// The sockets hold the same pages many times over.
static void queues(void) {
	int file = create("f", ""), p[2];
	OK(ftruncate(file, 1 << 20));
	for (long queued = 0; queued < 72 << 20; close(p[0])) {
		OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, p));
		queued += OK(sendfile(p[0], file, &(off_t){0}, 1 << 20));
	}
	refused("over 64 MiB of unread bytes");
}

static void connections(void) {
	static char b[1 << 16];
	struct sockaddr_in at = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	int l = OK(socket(AF_INET, SOCK_STREAM, 0)), first = -1;
	CHECK(!bind(l, (void *)&at, sizeof at) && !listen(l, 1));
	for (long queued = 0, n; queued < 72 << 20;) {
		int c = OK(socket(AF_INET, SOCK_STREAM, 0));
		OK(connect(c, (void *)&at, sizeof at));
		int s = OK(accept(l, 0, 0));
		if (first < 0) first = s;
		while ((n = send(c, b, sizeof b, MSG_DONTWAIT)) > 0) queued += n;
	}
	checkpoint();
	CHECK(recv(first, b, sizeof b, MSG_WAITALL) == sizeof b);
}

SCENARIOS(S(connections), S(queues), S(pipes), S(deleted), S(copies))
