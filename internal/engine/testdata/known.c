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

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "stranger")) { // It has no right to set its ids again.
		if (!fork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || setresuid(1, 2, 2) || raise(SIGUSR1));
		CHECK(wait(0) > 0);
	}
	if (!strcmp(argv[1], "sockets")) sockets();
	cut();
}
