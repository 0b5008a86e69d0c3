// In each story a thread waits in a call through a checkpoint.
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <termios.h>

static unsigned char bytes[1 << 20];
static int ends[2];
static atomic_int waiter;
static pthread_t thread;

static long sending(void) { return write(ends[1], bytes, sizeof bytes); }
static long spreading(void) { return pwritev2(ends[1], &(struct iovec){bytes, sizeof bytes}, 1, -1, 0); }
static long receiving(void) { return read(ends[0], bytes, 100); }
static long gathering(void) { return readv(ends[0], (struct iovec[]){{bytes, 5}, {bytes + 5, 2}, {bytes + 7, 90}}, 3); }

static void *make(void *call) {
	waiter = gettid();
	long n = ((long (*)(void))call)();
	return (void *)(n < 0 ? -errno : n);
}

static void await_sleep(void) {
	char path[64], text[256] = "";
	for (; !strstr(text, "(sleeping)"); usleep(1000)) {
		if (!waiter) continue;
		sprintf(path, "/proc/self/task/%d/status", waiter);
		int fd = open(path, O_RDONLY);
		CHECK(read(fd, memset(text, 0, sizeof text), sizeof text - 1) > 0 && close(fd) == 0);
	}
}

static void start(long (*call)(void)) {
	CHECK(pthread_create(&thread, 0, make, call) == 0);
	await_sleep();
}

static long result(void) {
	void *value;
	CHECK(pthread_join(thread, &value) == 0);
	return (long)value;
}

// As a sanitizer does, it has reserved the addresses that the rest of a transfer would use.
static void reserved(int protection) {
	const size_t size = 1 << 20;
	char *mine = mmap((void *)0x4e57e6f00000, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), got[4096];
	CHECK(mine != MAP_FAILED && pipe(ends) == 0);
	start(sending);
	for (long at = 0, n; at < sizeof bytes; at += n) {
		if (at == 0 || at == 32 * sizeof got) await_sleep(), checkpoint();
		CHECK((n = read(ends[0], got, sizeof got)) > 0);
	}
	CHECK(result() == sizeof bytes && mprotect(mine, size, PROT_READ) == 0);
	for (size_t i = 0; i < size; i++) CHECK(mine[i] == 0);
}

// The waiting call's number becomes that of another connection, which the call must not touch.
static void replaced(long (*call)(void), int carried_on) {
	int next[2], own = call == sending;
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, next) && write(next[1], "mine", 4) == 4);
	start(call);
	if (carried_on) cut(), await_sleep();
	CHECK(dup2(next[0], ends[own]) == ends[own]);
	checkpoint();
	CHECK(recv(next[1], bytes, 1, MSG_DONTWAIT) < 0 && recv(next[0], bytes, 100, MSG_DONTWAIT) == 4);
	long n = result();
	CHECK(own ? n > 0 && n == recv(ends[0], bytes, sizeof bytes, MSG_DONTWAIT) : n == -EBADF);
}

static void ignore(int sig) {}
static void open_pipe(void) { CHECK(!pipe(ends)); }

// The number becomes another pipe's while the rest waits, and a checkpoint may see that before the old file is ready.
static void astray(long (*call)(void), int moved, int seen) {
	int next[2];
	CHECK(signal(SIGPIPE, SIG_IGN) != SIG_ERR && !sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, 0) && !pipe2(next, O_NONBLOCK));
	start(call);
	moved ? checkpoint() : cut();
	await_sleep();
	CHECK(dup2(next[1], ends[1]) == ends[1]);
	if (seen) checkpoint();
	long taken = 0;
	for (long n; (n = read(ends[0], bytes, sizeof bytes)) > 0;) taken += n;
	CHECK(result() == taken && read(next[0], bytes, 1) < 0 && errno == EAGAIN);
}

// It comes from outside the C library, and so does without the gate.
static long sending_raw(void) {
	long n = SYS_write;
	asm volatile("syscall" : "+a"(n) : "D"(ends[1]), "S"(bytes), "d"(sizeof bytes) : "rcx", "r11", "memory");
	return n;
}

static void install(struct sock_filter *code, int length) {
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){length, code}));
}

static void forbid(int nr) {
	install((struct sock_filter[]){
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, nr, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	}, 4);
}

static long sending_unchecked(void) { return forbid(SYS_fstat), sending(); }

// Its filter fails every write of another length, as the rest of one would be.
static long sending_whole(void) {
	install((struct sock_filter[]){
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_write, 0, 3),
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 32), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, sizeof bytes, 1, 0),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	}, 6);
	return sending();
}

// wide makes a call with six arguments from outside the C library, and checks the registers that the kernel would have kept.
static long wide(long nr, long from, long to, long length) {
	register long r10 asm("r10") = 0, r8 asm("r8") = length, r9 asm("r9") = 0, r15 asm("r15") = 12;
	asm volatile("syscall" : "+a"(nr), "+r"(r10), "+r"(r8), "+r"(r9), "+r"(r15) : "D"(from), "S"(0), "d"(to) : "rcx", "r11", "memory");
	return r8 == length && !r9 && !r10 && r15 == 12 ? nr : -1;
}

static int full_pipe(void) {
	int through[2];
	for (int i = 0; i < sizeof bytes; i++) bytes[i] = i % 251;
	CHECK(!pipe(through) && fcntl(through[1], F_SETPIPE_SZ, sizeof bytes) > 0 && write(through[1], bytes, sizeof bytes) == sizeof bytes);
	return through[0];
}

// It asks for more than the pipe has, and does not wait for that.
static long splicing(void) { return splice(full_pipe(), 0, ends[1], 0, 2 * sizeof bytes, 0); }
static long splicing_raw(void) { return wide(SYS_splice, full_pipe(), ends[1], sizeof bytes - 1) + 1; }

static void spliced(long (*call)(void)) {
	unsigned char got[4096];
	start(call);
	for (long at = 0, n; at < sizeof bytes - 1; at += n) {
		if (at == 0 || at == 64 * sizeof got) await_sleep(), checkpoint();
		CHECK((n = recv(ends[0], got, at + sizeof got < sizeof bytes ? sizeof got : sizeof got - 1, MSG_WAITALL)) > 0 && got[0] == at % 251);
	}
	CHECK(result() == sizeof bytes);
}

static atomic_int over;

static long copying(void) {
	enum { SIZE = 32 << 20 };
	int from = memfd_create("from", 0), to = memfd_create("to", 0);
	CHECK(ftruncate(from, SIZE + 1) == 0);
	while (!over) CHECK(!lseek(from, 0, SEEK_SET) && !lseek(to, 0, SEEK_SET) && wide(SYS_copy_file_range, from, to, SIZE) == SIZE && lseek(from, 0, SEEK_CUR) == SIZE);
	return 0;
}

static void copied(void) {
	CHECK(pthread_create(&thread, 0, make, copying) == 0);
	for (int i = 0; i < 5; i++) usleep(20000), cut();
	checkpoint();
	over = 1;
	CHECK(result() == 0);
}

// A transfer that cannot be carried on returns the count of what it has moved.
static void ends_short(long (*call)(void)) {
	start(call);
	checkpoint();
	long n = result();
	CHECK(n > 0 && n == read(ends[0], bytes, sizeof bytes));
}

static long sending_file(void) {
	int file = memfd_create("bytes", 0);
	CHECK(pwrite(file, bytes, sizeof bytes, 0) == sizeof bytes && signal(SIGPIPE, SIG_IGN) != SIG_ERR); // It would get that without a checkpoint too.
	return sendfile(ends[1], file, 0, sizeof bytes);
}

static long sending_several(void) {
	static struct mmsghdr messages[1024];
	struct iovec part = {bytes, 1024};
	for (int i = 0; i < 1024; i++) messages[i].msg_hdr = (struct msghdr){.msg_iov = &part, .msg_iovlen = 1};
	return 1024L * sendmmsg(ends[1], messages, 1024, MSG_NOSIGNAL);
}

static struct timespec length;

static long dozing(void) { return nanosleep(&length, &length); }
static long dozing_raw(void) { return syscall(SYS_nanosleep, &length, &length); }

// It sleeps without the C library, as Go does, and checks a register that the continuation uses.
static long sleep_bare(struct timespec *time) {
	long n = SYS_nanosleep;
	register long r15 asm("r15") = 15;
	asm volatile("syscall" : "+a"(n), "+r"(r15) : "D"(time), "S"(time) : "rcx", "r11", "memory");
	CHECK(r15 == 15);
	return n < 0 ? errno = -n, -1 : n;
}

static long dozing_bare(void) { return sleep_bare(&length); }

static void *dozing_among_many(void *mark) {
	struct timespec own = {4, (long)mark};
	waiter = gettid();
	CHECK(!sleep_bare(&own) && own.tv_sec == 4 && own.tv_nsec == (long)mark);
	return 0;
}

static void bare_crowd(void) {
	pthread_t threads[20];
	for (long i = 0; i < 20; i++) {
		waiter = 0;
		CHECK(!pthread_create(&threads[i], 0, dozing_among_many, (void *)i));
		await_sleep();
	}
	cut();
	for (int i = 0; i < 20; i++) CHECK(!pthread_join(threads[i], 0));
}

// A sleep that ends by itself leaves its remainder alone.
static void remainder_kept(long (*call)(void), int moves) {
	length = (struct timespec){4};
	start(call);
	cut(), await_sleep(), cut();
	if (moves) checkpoint();
	CHECK(result() == 0 && length.tv_sec == 4 && length.tv_nsec == 0);
}

// One that a signal ends gets it.
static void remainder_given(long (*call)(void)) {
	length = (struct timespec){1000};
	CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, 0));
	start(call);
	checkpoint(), await_sleep();
	CHECK(!pthread_kill(thread, SIGUSR1) && result() == -EINTR && length.tv_sec > 500 && length.tv_sec < 1000);
}

// A shutdown at either end has the write return its count, and raises no SIGPIPE.
static void shut(long (*call)(void), int end, int how) {
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	start(call);
	checkpoint(), await_sleep();
	CHECK(shutdown(ends[end], how) == 0);
	long n = result();
	CHECK(n > 0 && n == recv(ends[0], bytes, sizeof bytes, MSG_DONTWAIT));
}

static void terminal(int least, int tenths) {
	struct termios modes;
	CHECK((ends[1] = posix_openpt(O_RDWR | O_NOCTTY)) >= 0 && !unlockpt(ends[1]) && (ends[0] = open(ptsname(ends[1]), O_RDWR | O_NOCTTY)) >= 0 && !tcgetattr(ends[0], &modes));
	cfmakeraw(&modes);
	modes.c_cc[VMIN] = least, modes.c_cc[VTIME] = tenths;
	CHECK(tcsetattr(ends[0], TCSANOW, &modes) == 0);
}

static void connection(int family) {
	struct sockaddr at;
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	if (family == AF_UNIX) CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	else CHECK(!listen(listener, 1) && !getsockname(listener, &at, &(socklen_t){sizeof at}) && !connect(ends[1] = socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at) && (ends[0] = accept(listener, 0, 0)) >= 0);
	CHECK(!setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &(int){8}, sizeof(int)));
}

// A connection that holds little, so that a write waits.
static void narrow_connection(void) {
	connection(AF_INET);
	CHECK(!setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &(int){16384}, sizeof(int)) && !setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &(int){1}, sizeof(int)));
}

// The read waits for 8 bytes, and has 3 at the checkpoint. Only a terminal's longest timeout may end it before.
static void least(long (*call)(void), const char *more) {
	time_t began = time(0);
	CHECK(write(ends[1], "abc", 3) == 3);
	start(call);
	for (int unread = 1; unread; usleep(1000)) CHECK(ioctl(ends[0], FIONREAD, &unread) == 0);
	checkpoint();
	CHECK(write(ends[1], more, strlen(more)) == strlen(more));
	CHECK((result() >= 8 && !memcmp(bytes, "abcdefgh", 8)) || time(0) - began >= 25);
}

// Cuts go on until the call's time is over.
static void timed(long (*call)(void)) {
	void *value;
	int cuts = 0;
	CHECK(pthread_create(&thread, 0, make, call) == 0);
	do {
		CHECK(usleep(100000) == 0 && ++cuts < 150);
		cut();
	} while (pthread_tryjoin_np(thread, &value));
	CHECK(value == 0);
}

// It sleeps in every way that goes on through restart_syscall, and would be killed for that call.
static long sleeping(void) {
	struct timespec second = {1};
	forbid(SYS_restart_syscall);
	CHECK(poll(0, 0, 1000) == 0 && nanosleep(&second, 0) == 0 && syscall(SYS_futex, &(int){0}, FUTEX_WAIT, 0, &second) < 0 && errno == ETIMEDOUT);
	return 0;
}

// Its listener's backlog is full.
static long connecting(void) {
	struct sockaddr at = {AF_UNIX, "\0full"};
	int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
	CHECK(!bind(listener, &at, sizeof at) && !listen(listener, 0) && !connect(socket(AF_UNIX, SOCK_STREAM, 0), &at, sizeof at));
	CHECK(!setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){1}, sizeof(struct timeval)) && connect(client, &at, sizeof at) < 0 && errno == EAGAIN);
	return 0;
}

// Its own number names a socket and /dev/zero by turns. The same call waits on the one, and keeps busy on the other.
static void *alternating(void *polls) {
	static char room[4 << 20];
	int files[2], number = open("/dev/zero", O_RDONLY);
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, files) && !setsockopt(files[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000}, sizeof(struct timeval)));
	files[1] = dup(number);
	for (volatile int turn = 0; !over; turn ^= 1) {
		CHECK(dup2(files[turn], number) == number);
		for (int i = 0; polls && turn && i < 2000; i++) CHECK(poll(0, 0, 0) == 0);
		long n = read(number, room, sizeof room);
		CHECK(turn ? n == sizeof room : n < 0 && errno == EAGAIN);
	}
	return 0;
}

// A stop sees some of these threads asleep, and finds them in their next call.
static void moving_on(void) {
	pthread_t threads[4];
	for (long i = 0; i < 4; i++) CHECK(pthread_create(threads + i, 0, alternating, (void *)(i % 2)) == 0);
	for (int i = 0; i < 30; i++) cut();
	over = 1;
	for (int i = 0; i < 4; i++) CHECK(pthread_join(threads[i], 0) == 0);
}

int main(int argc, char **argv) {
#define STORY(name) if (!strcmp(argv[1], name))
	STORY("reserved") reserved(PROT_NONE);
	STORY("untouched") reserved(PROT_READ | PROT_WRITE);
	STORY("write") replaced(sending, 0);
	STORY("rest") replaced(sending, 1);
	STORY("read") replaced(receiving, 0);
	STORY("pipe") open_pipe(), astray(sending, 0, 1);
	STORY("unseen") open_pipe(), astray(sending, 0, 0);
	STORY("restored") open_pipe(), astray(sending, 1, 0);
	STORY("raw") open_pipe(), astray(sending_raw, 1, 0);
	STORY("unchecked") open_pipe(), astray(sending_unchecked, 1, 0);
	STORY("connection") narrow_connection(), astray(sending, 0, 0);
	STORY("whole_writes") open_pipe(), ends_short(sending_whole);
	STORY("splice") connection(AF_UNIX), spliced(splicing);
	STORY("splice_raw") narrow_connection(), spliced(splicing_raw);
	STORY("splice_astray") connection(AF_UNIX), astray(splicing, 0, 1);
	STORY("copy") copied();
	STORY("remainder") remainder_kept(dozing, 0);
	STORY("remainder_moved") remainder_kept(dozing_raw, 1);
	STORY("remainder_given") remainder_given(dozing);
	STORY("bare") remainder_kept(dozing_bare, 0);
	STORY("bare_moved") remainder_kept(dozing_bare, 1);
	STORY("bare_given") remainder_given(dozing_bare);
	STORY("bare_crowd") bare_crowd();
	STORY("sendfile") shut(sending_file, 1, SHUT_WR);
	STORY("sendmmsg") shut(sending_several, 1, SHUT_WR);
	STORY("own_end") shut(sending, 1, SHUT_WR);
	STORY("far_end") shut(sending, 0, SHUT_RD);
	STORY("pwritev2") shut(spreading, 1, SHUT_WR);
	STORY("moving_on") moving_on();
	STORY("terminal") terminal(8, 0), least(receiving, "defgh");
	STORY("unix") connection(AF_UNIX), least(gathering, "defgh");
	STORY("tcp") connection(AF_INET), least(receiving, "defghijk");
	STORY("between_bytes") terminal(8, 255), least(gathering, "defgh");
	STORY("timeout") terminal(0, 10), timed(receiving);
	STORY("connect") timed(connecting);
	STORY("filtered") timed(sleeping);
}
