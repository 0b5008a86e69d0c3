// States that a cut accepts, and that a restore cannot simply make again.
#include "kinds.h"
#include <sys/xattr.h>
#include <netinet/in.h>
#include <pty.h>
#include <sys/file.h>
#include <sys/un.h>

static void twice(void) { checkpoint(), checkpoint(); }

// Go's runtime tries to poll each file that it opens.
static void polled_status_of_a_dead_process(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	checkpoint();
	sprintf(path, "/proc/%d/stat", k.pid);
	int fd = OK(open(path, O_RDONLY)), poller = OK(epoll_create1(0));
	OK(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET}));
	join_child(k);
	twice();
	CHECK(read(fd, path, 1) == -1);
}

// The terminal still names the group, which now lies in another session.
static void foreground_that_left_the_session(void) {
	int master, slave;
	OK(openpty(&master, &slave, 0, 0, 0));
	child leader = fork_child();
	if (!leader.pid) {
		signal(SIGTTOU, SIG_IGN);
		CHECK(setsid() > 0 && !ioctl(slave, TIOCSCTTY, 0));
		child job = fork_child();
		if (!job.pid) {
			CHECK(!setpgid(0, 0) && !tcsetpgrp(slave, getpid()) && !setpgid(0, getppid()) && setsid() > 0);
			pause_child(job), _exit(0);
		}
		pause_child(leader), join_child(job), _exit(0);
	}
	twice();
	join_child(leader);
}

// Each slot holds a whole segment.
static void pipe_over_its_size(void) {
	static char b[1 << 20];
	int p[2];
	OK(pipe(p));
	struct sockaddr_in at = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	int l = OK(socket(AF_INET, SOCK_STREAM, 0)), c = OK(socket(AF_INET, SOCK_STREAM, 0));
	CHECK(!bind(l, (void *)&at, sizeof at) && !listen(l, 1) && !connect(c, (void *)&at, sizeof at));
	int in = OK(accept(l, 0, 0));
	long held = 0, size = OK(fcntl(p[0], F_GETPIPE_SZ));
	for (unsigned i = 0; i < sizeof b; i++) b[i] = i % 251;
	for (long sent = 0; held <= size; held += OK(splice(in, 0, p[1], 0, sent - held, 0)))
		if (sent == held) sent += OK(write(c, b + sent, 32 << 10));
	twice();
	static char got[sizeof b];
	CHECK(read(p[0], got, sizeof got) == held && !memcmp(got, b, held));
}

static void ended_connection_to_itself(void) {
	struct sockaddr_in at = {AF_INET, htons(7000), {htonl(INADDR_LOOPBACK)}};
	int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
	CHECK(!bind(fd, (void *)&at, sizeof at) && !connect(fd, (void *)&at, sizeof at));
	put(fd, "mine");
	OK(shutdown(fd, SHUT_WR));
	CHECK(gives(fd, "mine") && gives(fd, ""));
	twice();
	CHECK(gives(fd, ""));
}

// Most kernels grant the second lock.
static void locked_links(void) {
	int a = OK(open("/usr/bin/env", O_RDWR));
	OK(link("/usr/bin/env", "/usr/bin/other"));
	int b = OK(open("/usr/bin/other", O_RDWR));
	CHECK(!unlink("/usr/bin/env") && !flock(a, LOCK_EX));
	if (!flock(b, LOCK_EX | LOCK_NB)) refused("on two names");
	CHECK(!flock(b, LOCK_UN) && !lockf(a, F_TLOCK, 1) && lseek(b, 1, SEEK_SET) == 1 && !lockf(b, F_TLOCK, 0));
	twice();
	CHECK(flock(OK(open(self(a), O_RDONLY)), LOCK_EX | LOCK_NB) == -1);
}

static void long_deleted_name(void) {
	char name[201] = {[0 ... 199] = 'd'};
	for (int i = 0; i < 20; i++) CHECK(!mkdir(name, 0755) && !chdir(name));
	name[50] = 0;
	CHECK(!mkdir(name, 0755) && !chdir(name));
	int fd = create("f", "old");
	CHECK(!unlink("f") && create("f", "new"));
	twice();
	CHECK(gives(fd, "old"));
}

static void rights_refused_later(void) {
	struct sockaddr_un at = {AF_UNIX, "s"};
	int l = OK(socket(AF_UNIX, SOCK_STREAM, 0)), c = OK(socket(AF_UNIX, SOCK_STREAM, 0));
	CHECK(!bind(l, (void *)&at, sizeof at) && !listen(l, 1) && !connect(c, (void *)&at, sizeof at));
	struct { struct cmsghdr h; int fd; } control = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, create("f", "x")};
	OK(sendmsg(c, &(struct msghdr){0, 0, &(struct iovec){"x", 1}, 1, &control, sizeof control}, 0));
	const int pass_rights = 83; // from Linux 6.16
	setsockopt(l, SOL_SOCKET, pass_rights, &(int){0}, sizeof(int));
	twice();
	control.fd = -1;
	CHECK(recvmsg(OK(accept(l, 0, 0)), &(struct msghdr){0, 0, &(struct iovec){&(char){0}, 1}, 1, &control, sizeof control}, 0) == 1 && gives(control.fd, "x"));
}

static void pair_turned_to_a_reused_name(void) {
	struct sockaddr_un at = {AF_UNIX, "\0name"};
	int p[2], first = OK(socket(AF_UNIX, SOCK_DGRAM, 0));
	CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, p) && !bind(first, (void *)&at, 7) && !connect(p[0], (void *)&at, 7) && !close(first));
	OK(bind(OK(socket(AF_UNIX, SOCK_DGRAM, 0)), (void *)&at, 7));
	twice();
	FAILS(write(p[0], "x", 1), ECONNREFUSED);
	put(p[1], "back");
	CHECK(gives(p[0], "back"));
}

static void polled_entries_of_a_dead_process(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d/mounts", k.pid);
	int poller = OK(epoll_create1(0));
	for (int i = 0; i < 2; i++) {
		int fd = OK(open(path, O_RDONLY));
		CHECK(dup2(fd, 100) == 100 && !epoll_ctl(poller, EPOLL_CTL_ADD, 100, &(struct epoll_event){EPOLLPRI}));
	}
	join_child(k);
	twice();
	OK(epoll_ctl(poller, EPOLL_CTL_DEL, 100, 0));
}

static void write_locked_entry_of_a_dead_process(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d/comm", k.pid);
	int fd = OK(open(path, O_RDWR));
	OK(lockf(fd, F_TLOCK, 0));
	join_child(k);
	twice();
	FAILS(read(fd, path, 1), ESRCH);
}

// The cut cannot learn the number of a /dev/tty that has been hung up. The one above all others may be over the limit.
static void terminal_without_a_number(void) {
	int master, slave;
	OK(openpty(&master, &slave, 0, 0, 0));
	child k = fork_child();
	if (!k.pid) {
		signal(SIGHUP, SIG_IGN);
		CHECK(setsid() > 0 && !ioctl(slave, TIOCSCTTY, 0) && open("/dev/tty", O_RDWR) > 0 && !close(master) && !close(slave));
		pause_child(k), _exit(0);
	}
	OK(open("/dev/ptmx", O_RDWR));
	close(master), close(slave);
	twice();
	CHECK(!strcmp(ptsname(OK(open("/dev/ptmx", O_RDWR))), "/dev/pts/2"));
	join_child(k);
}

static void write_lease_on_a_memfd(void) {
	int made = OK(memfd_create("m", 0)), fd = OK(open(self(made), O_RDWR));
	// So much is also copied ahead of the pause. A break of the lease would end this process with SIGIO.
	CHECK(!close(made) && !fallocate(fd, 0, 0, 4 << 20));
	char *at = mmap(0, 4 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	memset(at, 'm', 4 << 20);
	OK(fcntl(fd, F_SETLEASE, F_WRLCK));
	refused("a write lease on shared memory");
	CHECK(fcntl(fd, F_GETLEASE) == F_WRLCK && !fcntl(fd, F_SETLEASE, F_UNLCK) && !munmap(at, 4 << 20));
	int reader = OK(open(self(made = OK(memfd_create("r", 0))), O_RDONLY));
	CHECK(!close(made) && !fcntl(reader, F_SETLEASE, F_RDLCK));
	twice();
	CHECK(fcntl(reader, F_GETLEASE) == F_RDLCK && pread(fd, at = malloc(1), 1, 0) == 1 && *at == 'm');
}

static void pipes_without_readers(void) {
	static char sent[60000], got[sizeof sent];
	int bytes[2], packets[2], poller = OK(epoll_create1(0));
	struct epoll_event event = {EPOLLOUT | EPOLLET};
	for (unsigned i = 0; i < sizeof sent; i++) sent[i] = i % 251;
	signal(SIGPIPE, SIG_IGN);
	CHECK(!pipe(bytes) && !pipe2(packets, O_DIRECT) && write(bytes[1], sent, sizeof sent) == sizeof sent && read(bytes[0], got, sizeof got) == sizeof got);
	CHECK(write(bytes[1], sent, sizeof sent) == sizeof sent && read(bytes[0], got, 9) == 9);
	put(packets[1], "a"), put(packets[1], "bc"), close(bytes[0]), close(packets[0]);
	CHECK(!epoll_ctl(poller, EPOLL_CTL_ADD, bytes[1], &event) && epoll_wait(poller, &event, 1, 0) == 1);
	cut();
	CHECK(epoll_wait(poller, &event, 1, 0) == 0);
	twice();
	FAILS(write(bytes[1], "x", 1), EPIPE);
	int a = OK(open(self(bytes[1]), O_RDONLY | O_NONBLOCK)), b = OK(open(self(packets[1]), O_RDONLY | O_NONBLOCK));
	CHECK(read(a, got + 9, sizeof got - 9) == sizeof got - 9 && !memcmp(sent, got, sizeof sent) && gives(b, "a") && gives(b, "bc"));
}

static void reserved_pages_of_a_memfd(void) {
	int fd = OK(memfd_create("m", MFD_ALLOW_SEALING));
	CHECK(!fallocate(fd, 0, 8192, 300 << 10) && pwrite(fd, "x", 1, 40000) == 1 && !fallocate(fd, FALLOC_FL_KEEP_SIZE, 1L << 40, 12288));
	OK(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_WRITE));
	struct stat was = status(fd);
	twice();
	CHECK(status(fd).st_blocks == was.st_blocks && status(fd).st_size == was.st_size && lseek(fd, 0, SEEK_DATA) == 36864);
}

// Each of these inodes is made anew, in a directory that would now give it another ACL.
static void acls_of_new_inodes(void) {
	const char *access = "system.posix_acl_access", *inherited = "system.posix_acl_default";
	uint32_t acl[] = {2, 0x60001, -1, 0x60002, 100, 4, -1, 0x60010, -1, 0x20, -1}, other[11], got[11];
	int dir = OK(mkdir("d", 0700) ?: open("d", O_RDONLY));
	char *paths[2][4];
	for (int has = 0; has < 2; has++) {
		struct sockaddr_un name = {AF_UNIX, {'d', '/', '0' + has}};
		OK(bind(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&name, sizeof name));
		paths[has][0] = strdup(name.sun_path), paths[has][1] = self(OK(open("d", O_TMPFILE | O_RDWR, 0600))), paths[has][2] = self(OK(memfd_create("m", 0)));
		paths[has][3] = self(OK(mkdir("d/gone", 0700) ?: open("d/gone", O_RDONLY)));
		for (int i = 0; i < 4 && has; i++) OK(setxattr(paths[has][i], access, acl, sizeof acl, 0));
		OK(rmdir("d/gone"));
	}
	memcpy(other, acl, sizeof acl), other[4] = 200;
	OK(fsetxattr(dir, inherited, other, sizeof other, 0));
	twice();
	for (int i = 0; i < 4; i++) {
		FAILS(getxattr(paths[0][i], access, got, sizeof got), ENODATA);
		CHECK(getxattr(paths[1][i], access, got, sizeof got) == sizeof acl && !memcmp(got, acl, sizeof acl));
	}
}

SCENARIOS(S(polled_status_of_a_dead_process), S(foreground_that_left_the_session), S(pipe_over_its_size), S(ended_connection_to_itself), S(locked_links),
	S(long_deleted_name), S(rights_refused_later), S(pair_turned_to_a_reused_name), S(polled_entries_of_a_dead_process),
	S(write_locked_entry_of_a_dead_process), S(terminal_without_a_number), S(write_lease_on_a_memfd), S(pipes_without_readers),
	S(reserved_pages_of_a_memfd), S(acls_of_new_inodes))
