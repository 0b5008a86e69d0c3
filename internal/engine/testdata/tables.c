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

// It has a root of its own, and another directory at each number that its process has free.
static void *confined(void *unused) {
	CHECK(!unshare(CLONE_FILES | CLONE_FS) && !mkdir("jail", 0700) && !mkdir("jail/cell", 0700));
	for (int i = 0; i < 8; i++) CHECK(open("/", O_RDONLY) >= 0);
	CHECK(!chroot("jail") && !chdir("/cell"));
	checkpoint();
	CHECK(!access("/cell", F_OK) && !strcmp(getcwd(bytes, 100), "/cell") && dup(0) == 11);
	return unused;
}

static pthread_barrier_t gate;

// Each of many has a lock and an epoll instance under the same numbers, and a child with copies.
static void *member(void *index) {
	long n = (long)index;
	struct flock lock = {F_WRLCK, SEEK_SET, n, 1};
	struct epoll_event event = {EPOLLIN, {.u64 = n}};
	eventfd_t count;
	int status, own[2];
	CHECK(unshare(CLONE_FILES) == 0 && pipe2(own, n & 1 ? O_CLOEXEC : 0) == 0);
	int file = open("file", O_RDWR | O_CREAT, 0600), counter = eventfd(n + 1, 0), epoll = epoll_create1(0);
	CHECK(!fcntl(file, F_SETLK, &lock) && !epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event));
	pid_t child = fork();
	if (!child) _exit(!gives(own[0], n) || fcntl(file, F_SETLK, &lock) == 0 || eventfd_read(counter, &count) || count != n + 1);
	pthread_barrier_wait(&gate);
	pthread_barrier_wait(&gate);
	CHECK(epoll_wait(epoll, &event, 1, 0) == 1 && event.data.u64 == n && fcntl(own[0], F_GETFD) == (n & 1));
	CHECK(!fcntl(file, F_GETLK, &lock) && lock.l_type == F_UNLCK);
	CHECK(write(own[1], &n, 1) == 1 && waitpid(child, &status, 0) == child && status == 0);
	return index;
}

static void *crowd(void *unused) {
	enum { size = 16 };
	pthread_t threads[size];
	pthread_barrier_init(&gate, 0, size + 1);
	for (long n = 0; n < size; n++) CHECK(!pthread_create(threads + n, 0, member, (void *)n));
	pthread_barrier_wait(&gate);
	for (int i = 0; i < 2; i++) checkpoint();
	pthread_barrier_wait(&gate);
	for (int n = 0; n < size; n++) pthread_join(threads[n], 0);
	exit(0);
}

// Each link of a chain unshares what its step says, starts the next, leaves a thread like itself, and ends.
// So the threads that are left have their ids in the reverse order, and share in every way with one another.
static const int steps[] = {CLONE_FILES, 0, CLONE_FS, 0, CLONE_FILES, CLONE_FS, CLONE_FILES | CLONE_FS, 0};
enum { LINKS = sizeof steps / sizeof *steps };
static struct link { long n; int table, directories; } links[LINKS];

static void *hold(void *argument) {
	struct link *l = argument;
	char name[16];
	sprintf(name, "/d%d", l->directories);
	pthread_barrier_wait(&gate);
	pthread_barrier_wait(&gate);
	CHECK(lseek(50, 0, SEEK_CUR) == l->table && !strcmp(getcwd((char[16]){}, 16), name));
	// What it does now shows to all that share with it, and to no other.
	CHECK(dup2(50, 100 + l->n) == 100 + l->n);
	pthread_barrier_wait(&gate);
	for (int n = 0; n < LINKS; n++) CHECK((fcntl(100 + n, F_GETFD) == 0) == (links[n].table == l->table));
	for (int n = 0; n < LINKS; n++) {
		if (n == l->n) umask(n);
		pthread_barrier_wait(&gate);
		for (int turn = 0; turn < LINKS; turn++) {
			if (turn == l->n) {
				int mask = umask(0);
				umask(mask);
				CHECK((mask == n) == (links[n].directories == l->directories));
			}
			pthread_barrier_wait(&gate);
		}
	}
	return 0;
}

static void *link_up(void *argument) {
	struct link *l = argument;
	pthread_t next, copy;
	char name[16];
	if (l->n) l->table = l[-1].table, l->directories = l[-1].directories;
	CHECK(unshare(steps[l->n]) == 0);
	if (steps[l->n] & CLONE_FILES) CHECK(dup2(memfd_create("", 0), 50) == 50 && lseek(50, l->table = l->n + 1, SEEK_SET) > 0);
	if (steps[l->n] & CLONE_FS) l->directories = l->n + 1;
	sprintf(name, "/d%d", l->directories);
	CHECK((mkdir(name, 0700) == 0 || errno == EEXIST) && chdir(name) == 0);
	if (l->n + 1 < LINKS) CHECK(!pthread_create(&next, 0, link_up, l + 1) && !pthread_join(next, 0));
	CHECK(!pthread_create(&copy, 0, hold, l) && !pthread_detach(copy));
	return 0;
}

static int chain(void) {
	pthread_t thread;
	pthread_barrier_init(&gate, 0, LINKS + 1);
	for (int n = 0; n < LINKS; n++) links[n].n = n;
	CHECK(!pthread_create(&thread, 0, link_up, links) && !pthread_join(thread, 0));
	pthread_barrier_wait(&gate);
	for (int i = 0; i < 2; i++) checkpoint();
	for (int i = 0; i < 2 + LINKS * (LINKS + 1); i++) pthread_barrier_wait(&gate);
	return fcntl(50, F_GETFD) >= 0;
}

static int heir(void *unused) { return !gives(ends[0], 'p') || dup2(ends[0], 60) != 60; }

// It shares its table with a process that it has started.
static void *testator(void *unused) {
	static char stack[1 << 16];
	int status;
	CHECK(unshare(CLONE_FILES) == 0 && pipe(ends) == 0);
	pid_t child = clone(heir, stack + sizeof stack, CLONE_FILES | SIGCHLD, 0);
	for (int i = 0; i < 2; i++) checkpoint();
	CHECK(write(ends[1], "pq", 2) == 2 && waitpid(child, &status, 0) == child && status == 0 && gives(60, 'q'));
	return unused;
}

int main(int argc, char **argv) {
	pthread_t thread;
	if (!strcmp(argv[1], "chain")) return chain();
	if (!strcmp(argv[1], "child")) return pthread_create(&thread, 0, testator, 0) || pthread_join(thread, 0) || dup(0) != 3;
	if (!strcmp(argv[1], "root")) return pthread_create(&thread, 0, confined, 0) || pthread_join(thread, 0) || dup(0) != 3;
	if (!strcmp(argv[1], "crowd")) crowd(0);
	if (!strcmp(argv[1], "first_apart") && !pthread_create(&thread, 0, crowd, 0) && !unshare(CLONE_FILES)) pthread_join(thread, 0);
	if (!strcmp(argv[1], "first_ended") && !pthread_create(&thread, 0, crowd, 0)) pthread_exit(0);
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
