// Each story is a known issue.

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
	if (!strcmp(argv[1], "sockets")) sockets();
	cut();
}
