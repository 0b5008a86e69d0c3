// In each story a thread has a descriptor table of its own, and its process another.
#include <sys/eventfd.h>

static int ends[2];
static char bytes[1 << 20];

static int gives(int fd, char want) {
	char c;
	return read(fd, &c, 1) == 1 && c == want;
}

// pass sends or receives a descriptor.
static int pass(int socket, int fd) {
	struct { struct cmsghdr h; int fd; } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}, fd};
	struct msghdr m = {.msg_iov = &(struct iovec){bytes, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
	CHECK((fd < 0 ? recvmsg(socket, &m, 0) : sendmsg(socket, &m, 0)) == 1);
	return control.fd;
}

// The process closes its end of the pipe meanwhile, and keeps no other of these.
static void *kinds(void *unused) {
	int pair[2];
	CHECK(unshare(CLONE_FILES) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
	int file = open("file", O_RDWR | O_CREAT | O_CLOEXEC, 0600), event = eventfd(1, 0), epoll = epoll_create1(0), memory = memfd_create("memory", 0);
	CHECK(lockf(file, F_LOCK, 0) == 0 && pwrite(file, "ab", 2, 0) == 2 && pwrite(memory, "m", 1, 0) == 1);
	CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, event, &(struct epoll_event){EPOLLIN}) == 0 && write(ends[1], "p", 1) == 1);
	pass(pair[0], file);
	for (int i = 0; i < 2; i++) checkpoint();
	struct flock lock = {F_WRLCK};
	CHECK(fcntl(file, F_OFD_GETLK, &lock) == 0 && lock.l_pid == getpid() && lockf(file, F_TEST, 0) == 0 && fcntl(file, F_GETFD) == FD_CLOEXEC);
	CHECK(gives(pass(pair[1], -1), 'a') && gives(file, 'b') && gives(memory, 'm') && epoll_wait(epoll, &(struct epoll_event){0}, 1, 0) == 1);
	CHECK(write(ends[1], "q", 1) == 1);
	return unused;
}

// It writes through a number that its process lacks.
static void *writer(void *unused) {
	CHECK(unshare(CLONE_FILES) == 0 && dup2(ends[1], 70) == 70 && write(70, memset(bytes, 'p', sizeof bytes), sizeof bytes) == sizeof bytes);
	return unused;
}

int main(int argc, char **argv) {
	pthread_t thread;
	int writes = !strcmp(argv[1], "write");
	CHECK(pipe(ends) == 0 && pthread_create(&thread, 0, writes ? writer : kinds, 0) == 0);
	CHECK(gives(ends[0], 'p') && close(ends[1]) == 0);
	if (writes) {
		checkpoint();
		for (char rest[4096]; read(ends[0], rest, sizeof rest) > 0;) {}
	} else {
		CHECK(gives(ends[0], 'q'));
	}
	CHECK(pthread_join(thread, 0) == 0 && read(ends[0], bytes, 1) == 0);
	for (int fd = ends[1]; fd <= 70; fd++) CHECK(fcntl(fd, F_GETFD) < 0);
}
