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

// The child has used up its limit as it sets that.
static void late_limit(void) {
	int status;
	if (!fork()) {
		while (clock() < 1.1 * CLOCKS_PER_SEC) {}
		checkpoint();
		CHECK(!setrlimit(RLIMIT_CPU, &(struct rlimit){1, 1}));
		while (clock() < 1.6 * CLOCKS_PER_SEC) {}
		_exit(0);
	}
	CHECK(wait(&status) > 0 && status == SIGKILL);
}

static int first[2];
static char bytes[8192];

static void *write_all(void *unused) { return (void *)write(first[1], bytes, sizeof bytes); }

static void reused_number(void) {
	int second[2];
	pthread_t writer;
	CHECK(!pipe(first) && !pipe2(second, O_NONBLOCK) && fcntl(first[0], F_SETPIPE_SZ, 4096) > 0 && !pthread_create(&writer, NULL, write_all, NULL));
	CHECK(poll(&(struct pollfd){first[0], POLLIN}, 1, -1) == 1 && dprintf(1, "ready\n") > 0 && getchar() == '\n');
	CHECK(read(first[0], bytes, 4096) == 4096 && getchar() == '\n' && dup2(second[1], first[1]) > 0 && dprintf(1, "replaced\n") > 0);
	CHECK(!pthread_join(writer, NULL) && read(second[0], bytes, 1) < 0);
}

static void own_xsave(void) {
	static _Alignas(64) struct { char room[832], behind[4096]; } saved;
	memset(saved.behind, 1, sizeof saved.behind);
	CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n');
	__asm__ volatile("xsave %0" : "+m"(saved) : "a"(0xff), "d"(0));
	CHECK(!memchr(saved.behind, 0, sizeof saved.behind));
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "own_xsave")) return own_xsave(), 0;
	if (!strcmp(argv[1], "reused_number")) return reused_number(), 0;
	if (!strcmp(argv[1], "late_limit")) late_limit();
	if (!strcmp(argv[1], "sockets")) sockets();
	cut();
}
