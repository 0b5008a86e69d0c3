// Cuts and restores shorten no transfer that would otherwise be whole, but a signal still does.
#include <pty.h>
#include <sys/random.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

enum { SIZE = 3 << 20, BIG = 16 << 20, VECTORS = 1024 };
enum { WRITE_PIPE, WRITEV_PIPE, WRITE_TTY, WRITEV_TTY, SEND, WRITEV_SOCKET, SENDMSG, SENDFILE, SENDFILE_AT, LANES };
// These lanes have no reader. Something else ends their transfer.
enum { BY_HANDLER = LANES, BY_RESTARTING_HANDLER, BY_CLOSE, ALL_LANES };
static unsigned char data[SIZE];
static struct iovec vectors[VECTORS];
static int lane[ALL_LANES][2], file[2], pair[2][2];
static atomic_int stop;

// careful makes a system call, and checks the registers that the kernel would have kept.
static long careful(long nr, long a, long b, long c, long d) {
	register long rdi asm("rdi") = a, rsi asm("rsi") = b, rdx asm("rdx") = c, r10 asm("r10") = d, r8 asm("r8") = 0, r9 asm("r9") = 0;
	register long rbx asm("rbx") = 11, r15 asm("r15") = 12;
	asm volatile("syscall" : "+a"(nr), "+r"(rdi), "+r"(rsi), "+r"(rdx), "+r"(r10), "+r"(r8), "+r"(r9), "+r"(rbx), "+r"(r15) : : "rcx", "r11", "memory");
	return rdi == a && rsi == b && rdx == c && r10 == d && !r8 && !r9 && rbx == 11 && r15 == 12 ? nr : -9999;
}

static void *produce(void *arg) {
	long n = (long)arg, fd = lane[n][1];
	char control[CMSG_SPACE(sizeof(int))] = {0};
	struct msghdr m = {.msg_iov = vectors, .msg_iovlen = VECTORS, .msg_control = control, .msg_controllen = sizeof control};
	off_t at = 0;
	*CMSG_FIRSTHDR(&m) = (struct cmsghdr){CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
	memcpy(CMSG_DATA(CMSG_FIRSTHDR(&m)), file, sizeof(int));
	switch (n) {
	case WRITE_PIPE: case WRITE_TTY: CHECK(careful(SYS_write, fd, (long)data, SIZE, 7) == SIZE); break;
	case WRITEV_PIPE: case WRITEV_TTY: case WRITEV_SOCKET: CHECK(careful(SYS_writev, fd, (long)vectors, VECTORS, 7) == SIZE); break;
	case SEND: CHECK(careful(SYS_sendto, fd, (long)data, SIZE, 0) == SIZE); break;
	case SENDMSG: CHECK(careful(SYS_sendmsg, fd, (long)&m, 0, 7) == SIZE); break;
	case SENDFILE: CHECK(careful(SYS_sendfile, fd, file[0], 0, 2 * SIZE) == SIZE); break;
	case SENDFILE_AT: CHECK(careful(SYS_sendfile, fd, file[1], (long)&at, SIZE) == SIZE && at == SIZE); break;
	case BY_CLOSE: CHECK((n = write(fd, data, SIZE)) > 0 && n < SIZE); break; // And no SIGPIPE.
	default: CHECK(writev(fd, vectors, VECTORS) == fcntl(fd, F_GETPIPE_SZ));
	}
	return 0;
}

static void *gather(void *arg) {
	char got[3];
	struct msghdr m = {.msg_iov = (struct iovec[]){{got, 2}, {got + 2, 1}}, .msg_iovlen = 2};
	CHECK((arg ? recvmsg(pair[1][0], &m, MSG_WAITALL) : recv(pair[0][0], got, 3, MSG_WAITALL)) == 3 && memcmp(got, "abc", 3) == 0);
	return 0;
}

static void *draw(void *arg) {
	char *buffer = malloc(BIG);
	int fd = open("/dev/zero", O_RDONLY);
	while (!stop)
		if (arg) CHECK(getrandom(buffer, BIG / 16, 0) == BIG / 16);
		else CHECK(read(fd, buffer, BIG) == BIG && pread(fd, buffer, BIG, 0) == BIG && readv(fd, (struct iovec[]){{buffer, 9}, {buffer, BIG}}, 2) == BIG + 9);
	return 0;
}

// take reads a third of a lane, and returns the number of descriptors that came with it.
static int take(int n, int part) {
	static unsigned char got[SIZE / 3];
	char control[256];
	int rights = 0;
	for (ssize_t done = 0, step; done < SIZE / 3; done += step) {
		struct msghdr m = {.msg_iov = &(struct iovec){got + done, SIZE / 3 - done}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
		CHECK((step = n == SENDMSG ? recvmsg(lane[n][0], &m, 0) : readv(lane[n][0], m.msg_iov, 1)) > 0);
		rights += n == SENDMSG && m.msg_controllen > 0;
	}
	CHECK(memcmp(got, data + part * (SIZE / 3), SIZE / 3) == 0);
	return rights;
}

static void ignore(int sig) {}

int main(void) {
	pthread_t t[ALL_LANES + 4];
	int rights = 0;
	struct termios raw;
	for (int i = 0; i < SIZE; i++) data[i] = i % 251;
	for (int i = 0, at = 0; i < VECTORS; at += vectors[i++].iov_len) vectors[i] = (struct iovec){data + at, i + 1 < VECTORS ? i * 7 % 4001 : SIZE - at};
	for (int i = 0; i < 2; i++) {
		CHECK((file[i] = memfd_create("data", 0)) > 0 && pwrite(file[i], data, SIZE, 0) == SIZE);
		CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair[i]) == 0);
	}
	CHECK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, 0) == 0);
	CHECK(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, 0) == 0);
	cfmakeraw(memset(&raw, 0, sizeof raw));
	for (long n = 0; n < ALL_LANES; n++) {
		if (n == WRITE_TTY || n == WRITEV_TTY) CHECK(openpty(&lane[n][0], &lane[n][1], 0, &raw, 0) == 0);
		else if ((n >= SEND && n < LANES) || n == BY_CLOSE) CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, lane[n]) == 0);
		else CHECK(pipe(lane[n]) == 0);
		pthread_create(&t[n], 0, produce, (void *)n);
		CHECK(poll(&(struct pollfd){lane[n][0], POLLIN}, 1, -1) == 1);
	}
	for (long i = 0; i < 4; i++) pthread_create(&t[ALL_LANES + i], 0, i < 2 ? gather : draw, (void *)(i & 1));
	for (int part = 0; part < 3; part++) {
		cut();
		checkpoint();
		for (int i = 0; i < 2; i++) CHECK(write(pair[i][1], &"abc"[part], 1) == 1);
		for (int n = 0; n < LANES; n++) rights += take(n, part);
	}
	CHECK(rights == 1);
	stop = 1;
	close(lane[BY_CLOSE][0]);
	for (int n = BY_HANDLER; n <= BY_RESTARTING_HANDLER; n++) pthread_kill(t[n], n == BY_HANDLER ? SIGUSR1 : SIGUSR2);
	for (int i = 0; i < ALL_LANES + 4; i++) pthread_join(t[i], 0);
}
