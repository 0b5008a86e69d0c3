// Each story is saved in the middle of a call that moves bytes or messages, which then ends as if it had not been.
#include <sys/uio.h>

enum { count = 1000 };
static char bytes[1 << 20], got[sizeof bytes];
static int ends[2], numbers[count];
static struct iovec vectors[count];
static struct mmsghdr messages[count];

// interrupt saves the actor while the child sleeps.
static void interrupt(pid_t child) {
	await_asleep(child);
	checkpoint();
}

static void write_vectors(void) {
	CHECK(pipe(ends) == 0);
	for (int i = 0; i < sizeof bytes; i++) bytes[i] = i % 251;
	pid_t child = fork();
	if (!child) _exit(pwritev2(ends[1], (struct iovec[]){{bytes, 5}, {bytes + 5, sizeof bytes - 5}}, 2, -1, RWF_APPEND) != sizeof bytes);
	CHECK(close(ends[1]) == 0 && read(ends[0], got, 1) == 1);
	interrupt(child);
	for (int at = 1, n; at < sizeof got; at += n) CHECK((n = read(ends[0], got + at, sizeof got - at)) > 0);
	CHECK(!memcmp(got, bytes, sizeof bytes));
}

static void send_messages(void) {
	CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0 && !setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &(int){8192}, sizeof(int)));
	pid_t child = fork();
	if (!child) _exit(sendmmsg(ends[1], messages, count, 0) != count);
	CHECK(close(ends[1]) == 0);
	for (int i = 0, n; i < count; i++) {
		CHECK(read(ends[0], &n, sizeof n) == sizeof n && n == i);
		if (i == 0 || i == 100) interrupt(child);
	}
}

// Cuts come twice in the first message, and then in the second and in the last.
static void send_large_messages(int family) {
	enum { size = sizeof bytes / 4 };
	struct sockaddr at = {AF_INET};
	int l = socket(AF_INET, SOCK_STREAM, 0), small = 8192;
	CHECK(!setsockopt(l, SOL_SOCKET, SO_RCVBUF, &small, sizeof small) && !listen(l, 1) && !getsockname(l, &at, &(socklen_t){sizeof at}));
	if (family == AF_UNIX) CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	else CHECK(!connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at) && (ends[0] = accept(l, 0, 0)) >= 0);
	CHECK(!setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &small, sizeof small));
	for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = (char)(i % 251);
	for (int i = 0; i < 4; i++) vectors[i] = (struct iovec){bytes + i * size, size};
	pid_t child = fork();
	if (!child) {
		CHECK(sendmmsg(ends[1], messages, 4, 0) == 4);
		for (int i = 0; i < 4; i++) CHECK(messages[i].msg_len == size);
		_exit(0);
	}
	CHECK(close(ends[1]) == 0);
	int stops[] = {0, 1, size / 4, size + size / 4, 3 * size + size / 4, 4 * size};
	for (int i = 1; i < 6; i++) {
		CHECK(recv(ends[0], got + stops[i - 1], stops[i] - stops[i - 1], MSG_WAITALL) == stops[i] - stops[i - 1]);
		if (i < 5) interrupt(child);
	}
	CHECK(!memcmp(got, bytes, sizeof bytes) && read(ends[0], got, 1) == 0);
}

// The reader goes away after the cut.
static void send_in_vain(void) {
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	vectors[0] = (struct iovec){bytes, sizeof bytes};
	pid_t child = fork();
	if (!child) _exit(close(ends[0]) || sendmmsg(ends[1], messages, 2, 0) != 1 || !messages[0].msg_len || messages[0].msg_len == sizeof bytes);
	interrupt(child);
	CHECK(close(ends[0]) == 0);
}

static void receive_messages(void) {
	CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && write(ends[1], &(int){7}, sizeof(int)) > 0);
	pid_t child = fork();
	if (!child) {
		CHECK(recvmmsg(ends[0], messages, 3, 0, 0) == 3 && numbers[0] == 7 && numbers[1] == 8 && numbers[2] == 9);
		_exit(recv(ends[0], got, 1, MSG_DONTWAIT) != -1 || errno != EAGAIN);
	}
	for (int n = 8; n <= 9; n++) {
		interrupt(child);
		CHECK(write(ends[1], &n, sizeof n) > 0);
	}
}

// The call is over at the latest with the first message after its timeout.
static void receive_for_a_time(void) {
	CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && write(ends[1], &(int){7}, sizeof(int)) > 0);
	pid_t child = fork();
	if (!child) {
		int n = recvmmsg(ends[0], messages, 3, 0, &(struct timespec){1});
		CHECK(n == 2 || (n == 1 && read(ends[0], &numbers[1], sizeof(int)) > 0));
		_exit(numbers[0] != 7 || numbers[1] != 8);
	}
	interrupt(child);
	CHECK(sleep(1) == 0 && write(ends[1], &(int){8}, sizeof(int)) > 0);
}

// The call has no message at the cut. The first ends it if its time is up by then, and otherwise does not.
static void receive_nothing_for(struct timespec timeout, int wanted) {
	CHECK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0);
	pid_t child = fork();
	if (!child) _exit(write(ends[0], "", 1) != 1 || recvmmsg(ends[0], messages, 2, 0, &timeout) != wanted || (wanted == 1 && (timeout.tv_sec || timeout.tv_nsec)));
	CHECK(read(ends[1], got, 1) == 1);
	await_asleep(child);
	usleep(1500000);
	checkpoint();
	await_asleep(child);
	for (int i = 0; i < wanted; i++) CHECK(write(ends[1], "", 1) == 1);
}

// A socket with a timeout makes the kernel fail a call that it would otherwise restart.
static void wait_in(const char *call) {
	int sink[2];
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !pipe(sink) && !setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){3600}, sizeof(struct timeval)));
	pid_t child = fork();
	if (!child) _exit(1 != (strcmp(call, "splice") ? preadv2(ends[0], vectors, 1, -1, 0) : splice(ends[0], 0, sink[1], 0, 1, 0)));
	interrupt(child);
	CHECK(write(ends[1], "x", 1) == 1);
}

int main(int argc, char **argv) {
	int status;
	for (int i = 0; i < count; i++) {
		numbers[i] = i, vectors[i] = (struct iovec){&numbers[i], sizeof(int)};
		messages[i].msg_hdr = (struct msghdr){.msg_iov = &vectors[i], .msg_iovlen = 1};
	}
	if (!strcmp(argv[1], "pwritev2")) write_vectors();
	else if (!strcmp(argv[1], "sendmmsg")) send_messages();
	else if (!strcmp(argv[1], "unix_parts")) send_large_messages(AF_UNIX);
	else if (!strcmp(argv[1], "tcp_parts")) send_large_messages(AF_INET);
	else if (!strcmp(argv[1], "vain_part")) send_in_vain();
	else if (!strcmp(argv[1], "recvmmsg")) receive_messages();
	else if (!strcmp(argv[1], "timed")) receive_for_a_time();
	else if (!strcmp(argv[1], "overdue")) receive_nothing_for((struct timespec){0, 500000000}, 1);
	else if (!strcmp(argv[1], "early")) receive_nothing_for((struct timespec){3600}, 2);
	else wait_in(argv[1]);
	CHECK(wait(&status) > 0 && status == 0);
}
