#include "kinds.h"
#include <mqueue.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <sched.h>
#include <sys/file.h>

static void offsets(void) {
	int a = create("f", "0123456789"), b = OK(dup(a)), c = OK(open("f", O_RDONLY | O_CLOEXEC));
	int d = OK(open("f", O_RDONLY)), log = OK(open("f", O_WRONLY | O_APPEND | O_NONBLOCK | O_SYNC));
	int high = OK(fcntl(a, F_DUPFD_CLOEXEC, 1000)), flags = fcntl(log, F_GETFL);
	lseek(a, 2, SEEK_SET);
	child k = fork_child();
	if (!k.pid) pause_child(k), lseek(a, 3, SEEK_CUR), _exit(0);
	await_cuts();
	join_child(k);
	CHECK(lseek(b, 0, SEEK_CUR) == 5 && gives(high, "56789") && gives(a, ""));
	CHECK(gives(c, "0123456789") && gives(d, "0123456789"));
	CHECK(fcntl(log, F_GETFL) == flags);
	CHECK(fcntl(a, F_GETFD) == 0 && fcntl(c, F_GETFD) == FD_CLOEXEC && fcntl(high, F_GETFD) == FD_CLOEXEC);
	for (int fd = k.link + 1; fd < 1000; fd++) FAILS(fcntl(fd, F_GETFD), EBADF);
}

static void shared_table(void) {
	int p[2], how;
	OK(pipe(p));
	int pid = OK(syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
	if (!pid) _exit(!gives(p[0], "x") || dup2(p[0], 77) != 77);
	await_cuts();
	put(p[1], "x");
	CHECK(wait(&how) == pid && how == 0);
	OK(fcntl(77, F_GETFD));
}

static void names(void) {
	int odd = create("a\n\xff\\ \t", "1"), fake = create("b (deleted)", "2");
	OK(symlink("nowhere", "link"));
	int link = OK(open("link", O_PATH | O_NOFOLLOW)), path = OK(open("b (deleted)", O_PATH));
	int locked = create("locked", "3");
	OK(fchmod(locked, 0));
	await_cuts();
	CHECK(gives(odd, "1") && shows(odd, "/tmp/t/a\n\xff\\ \t") && gives(locked, "3"));
	CHECK(gives(fake, "2") && status(fake).st_nlink == 1 && status(path).st_ino == status(fake).st_ino);
	CHECK(S_ISLNK(status(link).st_mode) && fcntl(path, F_GETFL) == O_PATH);
}

static void directory(void) {
	char name[16], seen[3000] = {0};
	for (int i = 0; i < 3000; i++) sprintf(name, "%d", i), close(create(name, ""));
	DIR *d = opendir(".");
	struct dirent *e;
	for (int n = 0; (e = readdir(d)); n++) {
		if (n == 1500) await_cuts();
		if (e->d_name[0] != '.') seen[atoi(e->d_name)]++;
	}
	for (int i = 0; i < 3000; i++) CHECK(seen[i] == 1);
}

// Programs know a file by its device and inode, whether or not they hold it.
static void numbers(void) {
	const char *paths[] = {"/", ".", "/dev/shm", "/usr", "/usr/lib", "/usr/bin/env", "/etc", "/etc/hosts", "/etc/ssl", "/etc/new", "/usr/lib/new", "/usr/lib/new/f"};
	enum { N = sizeof paths / sizeof *paths };
	struct stat before[N] = {0}, after;
	OK(mkdir("/usr/lib/new", 0755));
	close(create("/usr/lib/new/f", "")), close(create("/etc/new", ""));
	for (int i = 0; i < N; i++) stat(paths[i], &before[i]);
	await_cuts();
	for (int i = N - 1; i >= 0; i--)
		if (before[i].st_ino && (stat(paths[i], &after) || after.st_dev != before[i].st_dev || after.st_ino != before[i].st_ino))
			dprintf(2, "FAIL %s: %lx:%lx, was %lx:%lx\n", paths[i], after.st_dev, after.st_ino, before[i].st_dev, before[i].st_ino), _exit(1);
}

// The overlay lists a directory in one way while only the host has it, and in another once the actor has written there.
static void system_directory(void) {
	const char *paths[] = {"/usr/bin", "/etc", "/usr/include", "/usr/sbin"};
	enum { N = sizeof paths / sizeof *paths };
	struct dirent **all[N];
	int fds[N], counts[N];
	char name[64], buf[512];
	for (int i = 0; i < 300; i++) sprintf(name, "/usr/sbin/own%d", i), close(create(name, ""));
	for (int i = 0; i < N; i++) counts[i] = OK(scandir(paths[i], &all[i], 0, 0)), fds[i] = OK(open(paths[i], O_RDONLY));
	for (int i = 0; i < N; i++)
		for (int j = 0; j < counts[i]; j++) all[i][j]->d_off = 0; // how often it came
	for (int half = 0; half < 2; half++) {
		for (int i = 0; i < N; i++) {
			for (int seen = 0, n; (half || seen < counts[i] - 60) && (n = OK(getdents64(fds[i], buf, sizeof buf)));)
				for (struct dirent *e = (void *)buf; (char *)e < buf + n; e = (void *)((char *)e + e->d_reclen), seen++) {
					for (int j = 0; j < counts[i]; j++) all[i][j]->d_off += !strcmp(all[i][j]->d_name, e->d_name);
					if (!strncmp(e->d_name, "own", 3)) OK(unlinkat(fds[i], e->d_name, 0)); // as rm -r does
				}
			for (int j = 0; j < 5 && !half && i < 2; j++) sprintf(name, "%s/added%d", paths[i], j), close(create(name, ""));
		}
		if (!half) await_cuts();
	}
	for (int i = 0; i < N; i++)
		for (int j = 0; j < counts[i]; j++) CHECK(all[i][j]->d_off == 1);
}

// Every type of file keeps its mode, owner, times and attributes.
static void attributes(void) {
	int fds[32], n = 0, ends[2], master = OK(posix_openpt(O_RDWR | O_NOCTTY));
	char value[8];
	CHECK(!pipe(ends) && !unlockpt(master) && !mkfifo("fifo", 0600) && !mkdir("gone", 0700) && !mkdir("/usr/gone", 0700));
	fds[n++] = ends[1], fds[n++] = OK(open("fifo", O_RDWR)), fds[n++] = OK(open(ptsname(master), O_RDWR | O_NOCTTY));
	int plain = n; // The others can have attributes.
	fds[n++] = OK(memfd_create("m", 0)), fds[n++] = create("/dev/shm/f", ""), fds[n++] = create("/run/f", ""), fds[n++] = create("/etc/f", "");
	fds[n++] = create("gone/f", ""), fds[n++] = create("/usr/gone/f", ""), fds[n++] = OK(open("/", O_RDONLY)), fds[n++] = OK(open("/usr", O_RDONLY));
	fds[n++] = OK(open(".", O_TMPFILE | O_RDWR, 0600)), fds[n++] = OK(open(".", O_TMPFILE | O_RDWR | O_EXCL, 0600));
	fds[n++] = OK(open("gone", O_RDONLY));
	put(fds[0], "unread"), put(fds[1], "unread");
	for (int i = plain; i < n; i++) OK(fsetxattr(fds[i], "user.a", "value", 5, 0));
	CHECK(!unlink("gone/f") && !rmdir("gone") && !unlink("/usr/gone/f") && !rmdir("/usr/gone"));
	for (int i = 0; i < n; i++) CHECK(!fchown(fds[i], 5, 6) && !fchmod(fds[i], 0751) && !futimens(fds[i], (struct timespec[]){{4000000000, 1}, {1000, 2}}));
	struct stat hosts, st;
	OK(stat("/etc/hosts", &hosts));
	await_cuts();
	for (int i = 0; i < n; i++) {
		st = status(fds[i]);
		if ((st.st_mode & 07777) != 0751 || st.st_uid != 5 || st.st_gid != 6 || st.st_atime != 4000000000 || st.st_mtime != 1000 || st.st_mtim.tv_nsec != 2)
			dprintf(2, "FAIL file %d: %o %d:%d %ld %ld\n", i, st.st_mode, st.st_uid, st.st_gid, st.st_atime, st.st_mtime), _exit(1);
		CHECK(i < plain || (fgetxattr(fds[i], "user.a", value, 8) == 5 && !memcmp(value, "value", 5)));
	}
	CHECK(!stat("/etc/hosts", &st) && !memcmp(&st.st_mtim, &hosts.st_mtim, sizeof st.st_mtim));
	CHECK(!gethostname(value, sizeof value) && !strcmp(value, "test"));
}

// A restore needs no block and no inode that the actor left free, however often it is made.
static void full_disk(void) {
	static char block[1 << 20];
	enum { SIZE = 12, GHOSTS = 100 };
	char name[32];
	int big[4] = {OK(open(".", O_TMPFILE | O_RDWR, 0600)), OK(open(".", O_TMPFILE | O_RDWR | O_EXCL, 0600)), create("/usr/lib/big", ""), OK(open(".", O_TMPFILE | O_RDWR, 0600))};
	for (int i = 0; i < 3; i++)
		for (int j = 0; j < SIZE; j++) CHECK(write(big[i], memset(block, i * SIZE + j, sizeof block), sizeof block) == sizeof block);
	CHECK(!unlink("/usr/lib/big") && !mkdir("a", 0755));
	int small[GHOSTS];
	for (int i = 0; i < GHOSTS; i++) {
		sprintf(name, "a/%d", i / 2), mkdir(name, 0755);
		sprintf(name, "a/%d/%d", i / 2, i), small[i] = create(name, "x"), OK(unlink(name));
		if (i % 2) sprintf(name, "a/%d", i / 2), OK(rmdir(name));
	}
	OK(rmdir("a"));
	int filler = create("filler", "");
	for (int i = 0; sprintf(name, "%d", i), !mknod(name, S_IFREG, 0); i++) {}
	CHECK(errno == ENOSPC);
	for (int round = 0; round < 2; round++, fsync(filler))
		while (write(filler, block, 4096) > 0) {}
	struct stat before[3] = {status(big[0]), status(big[1]), status(big[2])};
	await_cuts();
	for (int i = 0; i < 3; i++) {
		CHECK(status(big[i]).st_size == SIZE << 20 && (i == 0 || status(big[i]).st_ino == before[i].st_ino));
		for (long j = 0; j < SIZE; j++) CHECK(pread(big[i], block, sizeof block, j << 20) == sizeof block && block[0] == i * SIZE + j && block[sizeof block - 1] == block[0]);
	}
	for (int i = 0; i < GHOSTS; i++) CHECK(gives(small[i], "x"));
	FAILS(linkat(AT_FDCWD, self(big[1]), AT_FDCWD, "n", AT_SYMLINK_FOLLOW), ENOENT);
	CHECK(!unlink("filler") && !close(filler) && !linkat(AT_FDCWD, self(big[0]), AT_FDCWD, "n", AT_SYMLINK_FOLLOW));
}

// The kernel writes a file's pages through a pin, with no fault in the mapping. Each value must outlive any cut.
static void busy_pinned_writes(void) {
	int file = create("f", ""), source = OK(open("source", O_RDWR | O_CREAT | O_DIRECT, 0600)), memory = OK(open("/proc/self/mem", O_RDWR));
	OK(ftruncate(file, 3 * 4096));
	volatile long *pages = (long *)OK(mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
	long *value = aligned_alloc(4096, 4096);
	dprintf(1, "ready\n");
	for (*value = 0; !(events(0) & POLLIN);) {
		CHECK(pages[0] == *value && pages[512] == *value && pages[1024] == *value);
		++*value;
		CHECK(pwrite(memory, value, 8, (long)pages) == 8);
		CHECK(process_vm_writev(getpid(), &(struct iovec){value, 8}, 1, &(struct iovec){(long *)pages + 512, 8}, 1, 0) == 8);
		CHECK(pwrite(source, value, 4096, 0) == 4096 && pread(source, (long *)pages + 1024, 4096, 0) == 4096);
	}
}

static void special(void) {
	char b[8];
	int null = OK(open("/dev/null", O_RDWR)), zero = OK(open("/dev/zero", O_RDONLY)), random = OK(open("/dev/urandom", O_RDONLY));
	int proc = OK(open("/proc/self/status", O_RDONLY)), ns = OK(open("/proc/self/ns/net", O_RDONLY));
	int fds = OK(open("/proc/thread-self/fd", O_RDONLY)), memfd = OK(memfd_create("m", 0));
	mqd_t q = OK(mq_open("/q", O_RDWR | O_CREAT | O_NONBLOCK, 0600, &(struct mq_attr){.mq_maxmsg = 2, .mq_msgsize = 8}));
	OK(mq_send(q, "hi", 2, 0));
	put(memfd, "abc");
	lseek(memfd, 1, SEEK_SET);
	CHECK(read(proc, b, 2) == 2);
	await_cuts();
	struct stat st;
	CHECK(gives(null, "") && read(zero, b, 8) == 8 && !b[7] && read(random, b, 8) == 8);
	CHECK(read(proc, b, 3) == 3 && !memcmp(b, "me:", 3) && gives(memfd, "bc"));
	CHECK(!stat("/proc/self/ns/net", &st) && st.st_ino == status(ns).st_ino && !fstatat(fds, "0", &st, 0));
	CHECK(mq_receive(q, b, 8, 0) == 2);
	FAILS(mq_receive(q, b, 8, 0), EAGAIN);
}

static void executable_memfd(void) {
	static char program[1 << 20];
	int fd = OK(memfd_create("true", 0)), how;
	OK(write(fd, program, OK(read(OK(open("/bin/true", O_RDONLY)), program, sizeof program))));
	await_cuts();
	if (!OK(fork())) fexecve(fd, (char *[]){"true", 0}, environ), _exit(1);
	CHECK(wait(&how) > 0 && how == 0);
}

static void dead_process(void) {
	char path[64], b[8];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d", k.pid);
	int dir = OK(open(path, O_RDONLY)), file = OK(openat(dir, "stat", O_RDONLY));
	OK(fchdir(dir));
	join_child(k);
	await_cuts();
	CHECK(!getcwd(path, sizeof path));
	FAILS(read(file, b, 8), ESRCH);
	CHECK(openat(dir, "stat", O_RDONLY) == -1);
	FAILS(kill(k.pid, 0), ESRCH);
}

static int entries(const char *dir) {
	struct dirent **list;
	return OK(scandir(dir, &list, 0, 0)) - 2;
}

// A deleted file works through its descriptor and its mapping, and leaves its successor alone.
static void deleted_in(const char *dir) {
	OK(mkdir(dir, 0755));
	OK(chdir(dir));
	char name[64];
	int fd = create("f", "first"), again = OK(open("f", O_RDONLY)), twice = create("g", "two names");
	CHECK(pwrite(fd, "far", 3, 1 << 30) == 3);
	char *map = (char *)OK(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
	OK(fchown(fd, 7, 8));
	OK(link("g", "h"));
	int other = OK(open("h", O_RDONLY));
	CHECK(!unlink("f") && !unlink("g") && !unlink("h"));
	close(create("f", "second"));
	struct stat before = status(fd), parent, st;
	OK(stat(".", &parent));
	await_cuts();
	st = status(fd);
	CHECK(st.st_nlink == 0 && st.st_size == before.st_size && st.st_blocks == before.st_blocks && st.st_mode == before.st_mode);
	CHECK(st.st_uid == 7 && st.st_gid == 8 && !memcmp(&st.st_mtim, &before.st_mtim, sizeof st.st_mtim));
	sprintf(name, "%s/f (deleted)", dir);
	CHECK(shows(fd, name) && !strcmp(map, "first"));
	map[0] = 'F';
	CHECK(read(again, name, 5) == 5 && !memcmp(name, "First", 5) && pread(fd, name, 9, 1 << 30) == 3);
	put(twice, "TWO");
	CHECK(gives(other, "TWO names") && gives(OK(open("f", O_RDONLY)), "second") && entries(".") == 1);
	CHECK(!stat(".", &st) && !memcmp(&st.st_mtim, &parent.st_mtim, sizeof st.st_mtim));
	FAILS(access("/.stet-revived", F_OK), ENOENT);
}

static void deleted(void) { deleted_in("/tmp/d"); }
static void deleted_shm(void) { deleted_in("/dev/shm/d"); }
static void deleted_system(void) { deleted_in("/usr/d"); }

static void other_link(void) {
	int fd = create("a", "old"), system = create("/etc/a", "old");
	CHECK(!link("a", "b") && !unlink("a") && !link("/etc/a", "/etc/b") && !unlink("/etc/a"));
	await_cuts();
	put(fd, "new");
	put(system, "new");
	CHECK(gives(OK(open("b", O_RDONLY)), "new") && gives(OK(open("/etc/b", O_RDONLY)), "new"));
	CHECK(status(fd).st_nlink == 1 && status(system).st_nlink == 1 && shows(fd, "/tmp/t/a (deleted)"));
}

static void tmpfiles(void) {
	int later = OK(open(".", O_TMPFILE | O_RDWR, 0600)), done = OK(open(".", O_TMPFILE | O_RDWR, 0600));
	put(later, "later");
	OK(linkat(AT_FDCWD, self(done), AT_FDCWD, "done", AT_SYMLINK_FOLLOW));
	await_cuts();
	put(later, "!");
	put(done, "done");
	OK(linkat(AT_FDCWD, self(later), AT_FDCWD, "later", AT_SYMLINK_FOLLOW));
	CHECK(gives(OK(open("later", O_RDONLY)), "later!") && gives(OK(open("done", O_RDONLY)), "done"));
}

static void removed_directory(void) {
	CHECK(!mkdir("a", 0755) && !mkdir("a/b", 0711) && !symlink("target", "a/l"));
	int dir = OK(open("a/b", O_RDONLY)), file = create("a/b/f", "inside"), link = OK(open("a/l", O_PATH | O_NOFOLLOW));
	CHECK(!unlink("a/b/f") && !unlink("a/l") && !rmdir("a/b") && !rmdir("a"));
	close(create("a", "now a file"));
	OK(fchdir(dir));
	await_cuts();
	char b[16];
	CHECK(gives(file, "inside") && shows(dir, "/tmp/t/a/b (deleted)") && status(dir).st_mode == (S_IFDIR | 0711));
	CHECK(readlinkat(link, "", b, 16) == 6 && gives(OK(open("/tmp/t/a", O_RDONLY)), "now a file") && entries("/tmp/t") == 1);
	FAILS(open("new", O_CREAT, 0600), ENOENT);
}

// The actor deletes one file of the host's, and changes another, while it holds them.
static void system_files(void) {
	int gone = OK(open("/etc/passwd", O_RDONLY)), reader = OK(open("/etc/group", O_RDONLY));
	int writer = OK(open("/etc/group", O_RDWR | O_TRUNC));
	char b[4];
	int changed = OK(open("/etc/shells", O_RDWR | O_TRUNC));
	put(changed, "mine"), lseek(changed, 0, SEEK_SET);
	CHECK(!unlink("/etc/passwd") && !unlink("/etc/shells"));
	put(writer, "one");
	await_cuts();
	put(writer, " two");
	CHECK(gives(changed, "mine") && gives(reader, "one two") && read(gone, b, 4) == 4 && !memcmp(b, "root", 4));
	FAILS(access("/etc/passwd", F_OK), ENOENT);
}

static struct flock holder(int fd, int start) {
	struct flock l = {.l_type = F_WRLCK, .l_start = start, .l_len = 1};
	OK(fcntl(fd, F_OFD_GETLK, &l));
	return l;
}

static void locks(void) {
	int fd = create("f", "0123456789"), shared = create("s", "");
	OK(mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0));
	OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 2, .l_len = 3}));
	OK(fcntl(fd, F_OFD_SETLK, &(struct flock){.l_type = F_RDLCK, .l_start = 20, .l_len = 1}));
	CHECK(!flock(fd, LOCK_EX) && !flock(shared, LOCK_SH));
	child k = fork_child();
	if (!k.pid) OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_RDLCK, .l_start = 100})), pause_child(k), _exit(0);
	await_cuts();
	int probe = OK(open("f", O_RDWR)), second = OK(open("s", O_RDONLY));
	struct flock own = holder(probe, 4), ofd = holder(probe, 20), kid = holder(probe, 5000);
	CHECK(own.l_type == F_WRLCK && own.l_pid == getpid() && own.l_start == 2 && own.l_len == 3);
	CHECK(ofd.l_type == F_RDLCK && ofd.l_pid == -1 && kid.l_pid == k.pid && kid.l_len == 0 && holder(probe, 5).l_type == F_UNLCK);
	FAILS(flock(probe, LOCK_SH | LOCK_NB), EAGAIN);
	FAILS(flock(second, LOCK_EX | LOCK_NB), EAGAIN);
	OK(flock(second, LOCK_SH | LOCK_NB));
	join_child(k);
	close(fd);
	CHECK(holder(probe, 4).l_type == F_UNLCK);
}

static int signal_for(int sig) {
	sigset_t set;
	siginfo_t info;
	sigemptyset(&set), sigaddset(&set, sig);
	sigprocmask(SIG_BLOCK, &set, 0);
	return sigtimedwait(&set, &info, &(struct timespec){0}) == sig ? info.si_fd : -1;
}

static void leases(void) {
	signal_for(SIGRTMIN);
	int held = create("held", ""), breaking = create("breaking", "");
	for (int fd = held; fd <= breaking; fd++) CHECK(!fcntl(fd, F_SETSIG, SIGRTMIN) && !fcntl(fd, F_SETLEASE, F_WRLCK));
	FAILS(open("breaking", O_RDONLY | O_NONBLOCK), EAGAIN);
	CHECK(signal_for(SIGRTMIN) == breaking);
	await_cuts();
	CHECK(signal_for(SIGRTMIN) == -1 && fcntl(held, F_GETLEASE) == F_WRLCK && fcntl(breaking, F_GETLEASE) == F_RDLCK);
	FAILS(open("held", O_WRONLY | O_NONBLOCK), EAGAIN);
	CHECK(signal_for(SIGRTMIN) == held);
}

static void owners(void) {
	int p[2], q[2];
	signal_for(SIGRTMIN);
	CHECK(!pipe(p) && !pipe(q) && !fcntl(p[0], F_SETOWN, getpid()) && !fcntl(q[0], F_SETOWN, -getpgrp()));
	CHECK(!fcntl(p[0], F_SETSIG, SIGRTMIN) && !fcntl(p[0], F_SETFL, O_ASYNC));
	put(p[1], "x");
	CHECK(signal_for(SIGRTMIN) == p[0]);
	await_cuts();
	CHECK(signal_for(SIGRTMIN) == -1 && fcntl(q[0], F_GETOWN) == -getpgrp());
	put(p[1], "y");
	CHECK(signal_for(SIGRTMIN) == p[0] && gives(p[0], "xy"));
}

static void pipes(void) {
	static char big[1 << 20], back[1 << 20];
	int full[2], packets[2], eof[2], broken[2];
	signal(SIGPIPE, SIG_IGN);
	CHECK(!pipe2(full, O_NONBLOCK) && !pipe2(packets, O_DIRECT) && !pipe(eof) && !pipe(broken));
	for (int i = 0; i < 1 << 20; i++) big[i] = i % 251;
	CHECK(fcntl(full[0], F_SETPIPE_SZ, 1 << 20) == 1 << 20 && write(full[1], big, 1 << 20) == 1 << 20 && read(full[0], back, 9) == 9);
	put(packets[1], "a"), put(packets[1], "bc"), put(eof[1], "last"), put(broken[1], "lost");
	int again = OK(open(self(eof[0]), O_RDONLY | O_NONBLOCK));
	close(eof[1]), close(broken[0]);
	await_cuts();
	CHECK(fcntl(full[1], F_GETPIPE_SZ) == 1 << 20 && read(full[0], back + 9, (1 << 20) - 9) == (1 << 20) - 9 && !memcmp(big, back, 1 << 20));
	FAILS(read(full[0], back, 1), EAGAIN);
	put(packets[1], "d");
	CHECK(gives(packets[0], "a") && gives(packets[0], "bc") && gives(packets[0], "d"));
	CHECK(gives(again, "last") && gives(eof[0], "") && fcntl(again, F_GETFL) & O_NONBLOCK && !(fcntl(eof[0], F_GETFL) & O_NONBLOCK));
	FAILS(write(broken[1], "x", 1), EPIPE);
}

static int handle_on(int fd) { return OK(open(self(fd), O_PATH)); }

// A descriptor from O_PATH names a pipe or socket, and keeps neither open.
static void handles(void) {
	int live[2], ended[2], gone[2], pair[2], closed = OK(socket(AF_INET, SOCK_STREAM, 0));
	CHECK(!pipe(live) && !pipe(ended) && !pipe(gone) && !socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
	CHECK(!fchown(gone[0], 5, 6) && !fchmod(gone[0], 0640));
	int on_live = handle_on(live[0]), on_ended = handle_on(ended[1]), on_gone[] = {handle_on(gone[0]), handle_on(gone[1])};
	int on_socket = handle_on(pair[0]), on_closed = handle_on(closed);
	put(live[1], "x"), close(ended[1]), close(gone[0]), close(gone[1]), close(closed);
	await_cuts();
	CHECK(fcntl(on_live, F_GETFL) == O_PATH && status(on_live).st_ino == status(live[0]).st_ino && gives(OK(open(self(on_live), O_RDONLY)), "x"));
	CHECK(status(on_ended).st_ino == status(ended[0]).st_ino && gives(ended[0], ""));
	struct stat st = status(on_gone[0]);
	CHECK(st.st_ino == status(on_gone[1]).st_ino && st.st_mode == (S_IFIFO | 0640) && st.st_uid == 5 && st.st_gid == 6);
	int again = OK(open(self(on_gone[0]), O_RDWR));
	put(again, "y");
	CHECK(gives(OK(open(self(on_gone[1]), O_RDONLY)), "y"));
	CHECK(status(on_socket).st_ino == status(pair[0]).st_ino && S_ISSOCK(status(on_closed).st_mode));
	CHECK(!close(pair[0]) && gives(pair[1], ""));
}

static void fifos(void) {
	for (char *n = "a\0b\0c\0d\0"; *n; n += 2) OK(mkfifo(n, 0600));
	int fresh = OK(open("a", O_RDONLY | O_NONBLOCK)), ended = OK(open("b", O_RDONLY | O_NONBLOCK)), w = OK(open("b", O_WRONLY));
	put(w, "b"), close(w);
	int r = OK(open("c", O_RDONLY | O_NONBLOCK)), lonely = OK(open("c", O_WRONLY)), gone = OK(open("d", O_RDWR));
	put(lonely, "c"), close(r), put(gone, "d"), unlink("d");
	await_cuts();
	CHECK(events(fresh) == 0 && events(ended) == (POLLIN | POLLHUP) && gives(ended, "b") && events(lonely) & POLLERR);
	CHECK(gives(OK(open("c", O_RDONLY)), "c") && gives(gone, "d") && shows(gone, "/tmp/t/d (deleted)"));
}

static void pass(int sock, int *fds, int receive) {
	char c = 0, room[CMSG_SPACE(3 * sizeof(int))];
	struct msghdr m = {.msg_iov = &(struct iovec){&c, 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
	struct cmsghdr *h = CMSG_FIRSTHDR(&m);
	*h = (struct cmsghdr){CMSG_LEN(3 * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
	memcpy(CMSG_DATA(h), fds, 3 * sizeof(int));
	CHECK((receive ? recvmsg(sock, &m, 0) : sendmsg(sock, &m, 0)) == 1);
	memcpy(fds, CMSG_DATA(h), 3 * sizeof(int));
}

static void in_flight(void) {
	int s[2], p[2], kept = create("kept", "0123"), only = create("only", "abcd");
	CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, s) && !pipe(p) && !flock(only, LOCK_EX));
	put(p[1], "piped"), lseek(only, 2, SEEK_SET);
	int fds[] = {kept, only, p[0]};
	pass(s[0], fds, 0);
	close(only), close(p[0]);
	await_cuts();
	pass(s[1], fds, 1);
	CHECK(gives(fds[0], "0123") && gives(kept, "") && gives(fds[1], "cd") && gives(fds[2], "piped"));
	FAILS(flock(OK(open("only", O_RDONLY)), LOCK_SH | LOCK_NB), EAGAIN);
}

static void refusals(void) {
	char name[200] = {0};
	memset(name, 'd', sizeof name - 1);
	for (int i = 0; i < 25; i++) CHECK(!mkdir(name, 0755) && !chdir(name));
	int deep = create("f", "");
	CHECK(!unlink("f") && !chdir("/"));
	refused("descriptor 3 of pid");
	close(deep);
	checkpoint();
}

// Random calls on a few descriptors, checked against a model, until there is input.
static void busy_descriptors(void) {
	enum { slots = 24, first = 10 };
	struct file { int refs, pipe; long pos; char byte; } files[slots + 1] = {0}, *table[slots] = {0};
	dprintf(1, "ready\n");
	while (!(events(0) & POLLIN)) {
		int i = rand() % slots, j = rand() % slots, fd = first + i, made;
		struct file *f = table[i];
		char name[] = {'a' + rand() % 3, 0}, c;
		if (!f && table[j] && rand() % 2) {
			OK(dup2(first + j, fd)), table[i] = table[j], table[i]->refs++;
		} else if (!f) {
			for (f = files; f->refs;) f++;
			*f = (struct file){1, rand() % 3 == 0, 0, rand()};
			unlink(name);
			CHECK(!f->pipe || !mkfifo(name, 0600));
			made = OK(rand() % 4 || f->pipe ? open(name, O_RDWR | O_CREAT | O_NONBLOCK, 0600) : open(".", O_TMPFILE | O_RDWR, 0600));
			OK(dup2(made, fd)), close(made), table[i] = f;
		} else if (rand() % 8 == 0) {
			close(fd), f->refs--, table[i] = 0;
		} else if (rand() % 8 == 0) {
			rename(name, (char[]){'a' + rand() % 3, 0});
		} else if (rand() % 3) {
			CHECK(write(fd, &f->byte, 1) == 1 && ++f->pos);
		} else if (f->pipe) {
			CHECK(!ioctl(fd, FIONREAD, &made) && made == f->pos && (!f->pos || (f->pos--, read(fd, &c, 1) == 1 && c == f->byte)));
		} else {
			CHECK(lseek(fd, 0, SEEK_CUR) == f->pos && status(fd).st_size == f->pos);
			CHECK(!f->pos || (pread(fd, &c, 1, f->pos - 1) == 1 && c == f->byte));
		}
	}
}

SCENARIOS(S(busy_descriptors), S(refusals), S(offsets), S(shared_table), S(names), S(directory), S(special), S(busy_pinned_writes), S(system_directory), S(attributes), S(full_disk), S(numbers), S(executable_memfd), S(dead_process), S(deleted), S(deleted_shm),
	S(deleted_system), S(other_link), S(tmpfiles), S(removed_directory), S(system_files), S(locks), S(leases), S(owners),
	S(pipes), S(handles), S(fifos), S(in_flight))
