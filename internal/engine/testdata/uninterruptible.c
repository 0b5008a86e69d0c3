// With "dump" a child dumps core when a byte of input comes, and with "unreaped" at once. With "linger" a thread lingers in a close until one does.
#include <netinet/in.h>

static void await_input(void) {
	dprintf(1, "begun\n");
	CHECK(read(0, &(char){0}, 1) == 1);
}

static void dump(int unreaped) {
	enum { SIZE = 64 << 20 };
	int status;
	pid_t child = fork();
	if (!child) {
		struct rlimit limit;
		CHECK(!getrlimit(RLIMIT_CORE, &limit) && !setrlimit(RLIMIT_CORE, &(struct rlimit){limit.rlim_max, limit.rlim_max}));
		memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, SIZE);
		if (!unreaped) await_input();
		abort();
	}
	if (unreaped) {
		CHECK(!waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
		await_input();
	}
	CHECK(waitpid(child, &status, 0) == child && WCOREDUMP(status)); // The kernel sets that only after the last byte.
}

static int sender;
static atomic_int closer, closed;

static void *close_sender(void *unused) {
	closer = gettid();
	closed = !close(sender);
	return unused;
}

static void linger(void) {
	static char bytes[1 << 16];
	struct sockaddr_in address = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&address, sizeof address) && !listen(listener, 1));
	CHECK(!connect(sender = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address));
	int reader = accept(listener, NULL, NULL);
	while (send(sender, bytes, sizeof bytes, MSG_DONTWAIT) > 0) {}
	pthread_t thread;
	CHECK(!setsockopt(sender, SOL_SOCKET, SO_LINGER, &(struct linger){1, 1000}, sizeof(struct linger)) && !pthread_create(&thread, NULL, close_sender, NULL));
	for (char path[64], call[2] = ""; memcmp(call, "3 ", 2); usleep(1000)) {
		sprintf(path, "/proc/self/task/%d/syscall", closer);
		int fd = open(path, O_RDONLY);
		CHECK(fd < 0 || (read(fd, call, 2) == 2 && !close(fd)));
	}
	await_input();
	CHECK(!closed);
	while (read(reader, bytes, sizeof bytes) > 0) {}
	CHECK(!pthread_join(thread, NULL) && closed);
}

int main(int argc, char **argv) { strcmp(argv[1], "linger") ? dump(!strcmp(argv[1], "unreaped")) : linger(); }
