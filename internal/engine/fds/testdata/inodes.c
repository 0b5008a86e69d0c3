// A file is its inode: what is held or watched comes back, whatever has happened to its name.
#include "kinds.h"
#include <sys/inotify.h>
#include <sys/signalfd.h>
#include <sys/un.h>

static void twice(void) { checkpoint(), checkpoint(); }

// heard reports whether the unread events, which it takes, include one of that kind for wd.
static int heard(int fd, int wd, uint32_t kind) {
	char b[4096];
	int found = 0;
	for (long n; (n = read(fd, b, sizeof b)) > 0;)
		for (struct inotify_event *e = (void *)b; (char *)e < b + n; e = (void *)(e->name + e->len)) found |= e->wd == wd && e->mask & kind;
	return found;
}

static void await_event(int fd, int wd, uint32_t kind) {
	while (!heard(fd, wd, kind)) poll(&(struct pollfd){fd, POLLIN}, 1, -1);
}

static int at(int (*call)(int, const struct sockaddr *, socklen_t), const char *path) {
	struct sockaddr_un name = {AF_UNIX};
	int fd = OK(socket(AF_UNIX, SOCK_STREAM, 0));
	strcpy(name.sun_path, path);
	OK(call(fd, (void *)&name, sizeof name));
	return fd;
}

static int listening(const char *path) {
	int fd = at((void *)bind, path);
	OK(listen(fd, 8));
	return fd;
}

static int dial(const char *path) { return at((void *)connect, path); }

static void listed_and_removed(void) {
	char b[32];
	int dirs[2];
	for (int i = 0; i < 2; i++) {
		OK(chdir(i ? "/etc" : "/tmp/t"));
		OK(mkdir("build", 0755));
		close(create("build/a", ""));
		dirs[i] = OK(open("build", O_RDONLY));
		OK(syscall(SYS_getdents64, dirs[i], b, sizeof b));
		CHECK(!unlink("build/a") && !rmdir("build"));
	}
	twice();
	for (int i = 0; i < 2; i++) FAILS(syscall(SYS_getdents64, dirs[i], b, sizeof b), ENOENT);
}

static void connected_without_tmp(void) {
	int server = listening("/app/s"), client = dial("/app/s"), accepted = OK(accept(server, 0, 0));
	listening("/app/deleted");
	CHECK(!unlink("/app/deleted") && !chdir("/") && !rmdir("/tmp/t") && !rmdir("/tmp"));
	twice();
	put(client, "x");
	CHECK(gives(accepted, "x"));
}

static void entries_of_a_zombie(void) {
	char path[64], b[256] = {0};
	const char *names[] = {"maps", "mem", "environ", "pagemap", "smaps", "mounts", "auxv", "status", "stat"};
	int fds[9];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	for (int i = 0; i < 9; i++) sprintf(path, "/proc/%d/%s", k.pid, names[i]), fds[i] = OK(open(path, O_RDONLY));
	OK(lseek(fds[4], 100, SEEK_SET));
	put(k.link, "x");
	OK(waitid(P_PID, k.pid, &(siginfo_t){0}, WEXITED | WNOWAIT));
	long before = read(fds[0], b, 8);
	twice();
	CHECK(read(fds[0], b, 8) == before && read(fds[8], b, sizeof b - 1) > 0 && strstr(b, ") Z "));
	CHECK(read(fds[7], b, sizeof b - 1) > 0 && strstr(b, "zombie") && wait(0) == k.pid);
}

// The directory has a successor, whose watcher hears nothing of the old one's file.
static void watched_parent_in(const char *top) {
	CHECK(!chdir(top) && !mkdir("a", 0755) && !mkdir("a/logs", 0755));
	int log = create("a/logs/log", ""), fd = OK(inotify_init1(IN_NONBLOCK));
	int wd = OK(inotify_add_watch(fd, "a/logs", IN_MODIFY | IN_DELETE_SELF)), above = OK(inotify_add_watch(fd, "a", IN_DELETE_SELF));
	CHECK(!unlink("a/logs/log") && !rmdir("a/logs") && !rmdir("a") && !mkdir("a", 0755) && !mkdir("a/logs", 0755));
	int other = OK(inotify_init1(IN_NONBLOCK));
	OK(inotify_add_watch(other, "a/logs", IN_MODIFY | IN_DELETE_SELF));
	twice();
	CHECK(!events(fd));
	put(log, "x");
	CHECK(heard(fd, wd, IN_MODIFY) && !events(other));
	close(log);
	await_event(fd, above, IN_DELETE_SELF);
}

static void watched_parent(void) { watched_parent_in("/tmp/t"); }
static void watched_system_parent(void) { watched_parent_in("/etc"); }

static void *rest(void *unused) {
	for (;;) pause();
}

// The descriptors are read long before so many threads are.
static void watched_working_directory(void) {
	OK(mkdir("dist", 0755));
	int fd = OK(inotify_init1(IN_NONBLOCK)), wd = OK(inotify_add_watch(fd, "dist", IN_DELETE_SELF));
	for (int i = 0; i < 200; i++) CHECK(!pthread_create(&(pthread_t){0}, 0, rest, 0));
	child k = fork_child();
	if (!k.pid) OK(chdir("dist")), pause_child(k), _exit(0);
	OK(rmdir("dist"));
	twice();
	CHECK(!events(fd));
	join_child(k);
	await_event(fd, wd, IN_DELETE_SELF);
}

static void watched_socket(void) {
	int fd = OK(inotify_init1(IN_NONBLOCK));
	listening("s"), listening("/etc/s");
	int wd = OK(inotify_add_watch(fd, "s", IN_ATTRIB)), system = OK(inotify_add_watch(fd, "/etc/s", IN_ATTRIB));
	twice();
	dial("s"), dial("/etc/s");
	CHECK(!events(fd) && !chmod("s", 0700) && heard(fd, wd, IN_ATTRIB) && !chmod("/etc/s", 0700) && heard(fd, system, IN_ATTRIB));
}

static void watched_deleted_socket(void) {
	OK(mkdir("run", 0755));
	int server = listening("run/s"), fd = OK(inotify_init1(IN_NONBLOCK)), other = OK(inotify_init1(IN_NONBLOCK));
	int file = OK(inotify_add_watch(fd, "run/s", IN_DELETE_SELF)), dir = OK(inotify_add_watch(other, "run", IN_DELETE_SELF));
	CHECK(!unlink("run/s") && !rmdir("run"));
	twice();
	close(server);
	await_event(fd, file, IN_DELETE_SELF), await_event(other, dir, IN_DELETE_SELF);
}

// The successor of its removed directory has the file's other name.
static void linked_into_a_successor(void) {
	CHECK(!chdir("/etc") && !mkdir("a", 0755));
	int dir = OK(open("a", O_RDONLY)), fd = create("a/f", "one");
	CHECK(!link("a/f", "g") && !unlink("a/f") && !rmdir("a") && !mkdir("a", 0755) && !rename("g", "a/g"));
	twice();
	put(fd, "two");
	CHECK(gives(OK(open("a/g", O_RDONLY)), "two") && !close(dir));
}

// As ssh does for its ControlMaster, and then with names further away.
static void linked_socket(void) {
	int server = listening("temporary"), far = listening("far"), system = listening("/etc/first");
	CHECK(!link("temporary", "control") && !unlink("temporary") && !link("/etc/first", "/etc/second"));
	CHECK(!mkdir("/app/a", 0755) && !link("far", "/app/a/one") && !link("far", "/home/two") && !unlink("far"));
	struct stat before, after;
	OK(stat("control", &before));
	twice();
	dial("control"), dial("/app/a/one"), dial("/home/two"), dial("/etc/first"), dial("/etc/second");
	CHECK(accept(server, 0, 0) > 0 && accept(far, 0, 0) > 0 && accept(far, 0, 0) > 0 && accept(system, 0, 0) > 0 && access("temporary", F_OK));
	CHECK(!stat("control", &after) && !memcmp(&before.st_mtim, &after.st_mtim, sizeof after.st_mtim));
	CHECK(!stat("/home/two", &after) && after.st_nlink == 2);
}

static void in_a_reaped_process(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d/fd", k.pid);
	int dir = OK(open(path, O_RDONLY));
	OK(chdir(path));
	join_child(k);
	twice();
	CHECK(openat(dir, "0", O_RDONLY) == -1 && open("0", O_RDONLY) == -1);
}

// The next watch does not get the number of one whose end is yet to be read.
static void ended_watch(void) {
	int fd = OK(inotify_init1(IN_NONBLOCK));
	OK(inotify_add_watch(fd, "/app", IN_CREATE));
	int ended = OK(inotify_add_watch(fd, ".", IN_CREATE));
	OK(inotify_rm_watch(fd, ended));
	twice();
	CHECK(inotify_add_watch(fd, ".", IN_CREATE) > ended);
}

// Nor that of one whose end has been read, as libuv may still know it by that.
static void forgotten_watch(void) {
	char event[64];
	int fd = OK(inotify_init1(IN_NONBLOCK));
	for (int wd = 1; wd < 4; wd++) {
		CHECK(inotify_add_watch(fd, ".", IN_CREATE) == wd && !inotify_rm_watch(fd, wd) && read(fd, event, sizeof event) > 0);
		checkpoint();
	}
}

// A list of mappings goes on with whole lines, each once, wherever it was left. The restore adds some for the clock.
static void half_read_maps(void) {
	enum { COPIES = 120, STEP = 23, ROOM = 1 << 14 };
	static char texts[COPIES][ROOM];
	int fds[COPIES], sizes[COPIES];
	CHECK(clock() >= 0);
	for (int i = 0; i < COPIES; i++) {
		fds[i] = OK(open("/proc/self/maps", O_RDONLY));
		sizes[i] = OK(read(fds[i], texts[i], i ? i * STEP : ROOM));
	}
	while (read(fds[0], texts[0], ROOM) > 0) {}
	checkpoint(), checkpoint();
	CHECK(read(fds[0], texts[0], ROOM) == 0);
	for (int i = 1; i < COPIES; i++) {
		for (int n; (n = OK(read(fds[i], texts[i] + sizes[i], ROOM - 1 - sizes[i])));) sizes[i] += n;
		CHECK(strstr(texts[i], " [stack]\n"));
		unsigned long start, end, last = 0;
		for (char *line = strtok(texts[i], "\n"); line; line = strtok(0, "\n"), last = end) {
			int name = 0;
			CHECK(sscanf(line, "%lx-%lx %*4[rwxps-] %*8x %*x:%*x %*u %n", &start, &end, &name) == 2 && name && start >= last && end > start);
			CHECK(!line[name] || line[name] == '[' || !access(line + name, F_OK));
		}
	}
}

// shape reduces a text to the first word of each line, and a mark for each further word but those of the state.
static char *shape(char *text) {
	char *out = calloc(1, strlen(text) + 2), *to = out, *line;
	while ((line = strsep(&text, "\n"))) {
		char *word = strtok(line, " \t");
		to = stpcpy(to, word ?: "");
		while (strtok(0, " \t") && strcmp(word, "State:")) *to++ = '.';
		*to++ = '\n';
	}
	return out;
}

static char *rest_of(int fd, char *text) {
	for (int size = strlen(text), n; (n = OK(read(fd, text + size, 4096)));) size += n;
	return text;
}

// The rest of a thread's status shows nothing of the restore.
static void own_status(void) {
	char text[4096] = {0};
	int fd = OK(open("/proc/self/status", O_RDONLY));
	sigset_t set;
	CHECK(!sigemptyset(&set) && !sigaddset(&set, SIGHUP) && !sigprocmask(SIG_SETMASK, &set, NULL) && read(fd, text, 5) == 5);
	checkpoint(), checkpoint();
	CHECK(read(fd, text, sizeof text - 1) > 0 && !strstr(text, "stop") && strstr(text, "SigBlk:\t0000000000000001"));
}

// The name, and with it all that follows, has another length in the new text.
static void half_read_texts(void) {
	enum { COPIES = 150, STEP = 7, ROOM = 1 << 13 };
	static char texts[COPIES][ROOM], whole[ROOM], maps[1 << 20];
	int fds[COPIES], ended[] = {OK(open("/proc/self/status", O_RDONLY)), OK(open("/proc/self/stat", O_RDONLY)), OK(open("/proc/self/comm", O_RDONLY))};
	OK(prctl(PR_SET_NAME, "a"));
	for (int i = 0; i < COPIES; i++) OK(read(fds[i] = OK(open("/proc/self/status", O_RDONLY)), texts[i], (i + 1) * STEP));
	for (int i = 0; i < 3; i++) OK(read(ended[i], maps, ROOM));
	OK(prctl(PR_SET_NAME, "a-longer-name"));
	int smaps = OK(open("/proc/self/smaps", O_RDONLY));
	for (memset(maps, 0, ROOM); !strstr(maps, "[stack]\nSize:");) CHECK(read(smaps, maps + strlen(maps), 9) == 9);
	CHECK(mmap(0, 4096, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
	checkpoint(), checkpoint();
	for (int i = 0; i < 3; i++) CHECK(read(ended[i], whole, ROOM) == 0);
	char *want = shape(rest_of(OK(open("/proc/self/status", O_RDONLY)), whole));
	for (int i = 0; i < COPIES; i++) {
		char *got = strdup(rest_of(fds[i], texts[i]));
		if (strcmp(shape(texts[i]), want)) dprintf(1, "after %d bytes:\n%s", (i + 1) * STEP, got), exit(1);
		CHECK(i > 50 || strstr(got, "\nCapEff:\t00000000")); // A process that is still being restored has all.
	}
	char *after = strstr(rest_of(smaps, maps), "[stack]\n");
	CHECK(!strstr(after + 1, "[stack]") && !strncmp(shape(after), "[stack]\nSize:..\nKernelPageSize:..\n", 34));
}

// A shell reads ahead, and seeks back to the end of its line. The lines before it are fewer in the new text.
static void lines_by_seeks(void) {
	char text[4096] = "", *second;
	int fds[4], table = OK(open("/proc/sysvipc/msg", O_RDONLY)), ended = OK(open("/proc/sysvipc/msg", O_RDONLY));
	for (int i = 0; i < 4; i++) fds[i] = OK(syscall(SYS_msgget, 100 + i, 01600));
	OK(read(table, text, sizeof text - 1));
	CHECK((second = strstr(text, "  102 ")) && lseek(table, strchr(second, '\n') + 1 - text, SEEK_SET) > 0);
	while (read(ended, text, sizeof text) > 0) {}
	OK(syscall(SYS_msgctl, fds[0], 0, 0)); // IPC_RMID
	checkpoint();
	CHECK(read(table, text, sizeof text) > 0 && atoi(text) == 103 && read(ended, text, sizeof text) == 0);
}

// It makes way for the deleted one in a restore, which can only move its change time on.
static void successor_of_a_deleted_file(void) {
	CHECK(create("f", "old") && !unlink("f"));
	struct stat was = status(create("f", "new")), now;
	checkpoint();
	CHECK(!stat("f", &now) && now.st_ino == was.st_ino && !memcmp(&now.st_mtim, &was.st_mtim, sizeof now.st_mtim));
	CHECK(now.st_ctim.tv_sec > was.st_ctim.tv_sec || (now.st_ctim.tv_sec == was.st_ctim.tv_sec && now.st_ctim.tv_nsec >= was.st_ctim.tv_nsec));
}

// The close of a file that was mapped comes with the end of its last mapping.
static void mapping_of_forks(void) {
	int file = create("f", "x"), other = OK(open("f", O_RDONLY)), watcher = OK(inotify_init1(IN_NONBLOCK));
	char *shared = mmap(0, 4096, PROT_WRITE, MAP_SHARED, file, 0), *private = mmap(0, 4096, PROT_READ, MAP_PRIVATE, other, 0);
	CHECK(shared != MAP_FAILED && private != MAP_FAILED && !close(file) && !close(other));
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	OK(inotify_add_watch(watcher, "f", IN_CLOSE));
	checkpoint(), checkpoint();
	join_child(k);
	struct inotify_event e;
	FAILS(read(watcher, &e, sizeof e), EAGAIN);
	CHECK(!munmap(shared, 4096) && read(watcher, &e, sizeof e) > 0 && e.mask == IN_CLOSE_WRITE);
	CHECK(!munmap(private, 4096) && read(watcher, &e, sizeof e) > 0 && e.mask == IN_CLOSE_NOWRITE);
}

// A restore repeats only so many events. The short queue stays whole, and the others say that they lost some.
static void neglected_watchers(void) {
	int fds[7];
	for (int i = 0; i < 7; i++) OK(inotify_add_watch(fds[i] = OK(inotify_init1(IN_NONBLOCK)), ".", i ? IN_OPEN | IN_CLOSE : IN_CREATE));
	close(create("f", ""));
	for (int i = 0; i < 6000; i++) close(open("f", O_RDONLY));
	checkpoint();
	CHECK(heard(fds[0], 1, IN_CREATE));
	for (int i = 1; i < 7; i++) CHECK(heard(fds[i], -1, IN_Q_OVERFLOW));
}

// The parent holds both the epoll instance and the first signalfd, but the child adds both.
static void signalfd_of_a_child(void) {
	sigset_t one, two;
	sigemptyset(&one), sigaddset(&one, SIGUSR1), sigprocmask(SIG_BLOCK, &one, 0);
	sigemptyset(&two), sigaddset(&two, SIGUSR2), sigprocmask(SIG_BLOCK, &two, 0);
	int poller = OK(epoll_create1(0)), inherited = OK(signalfd(-1, &one, 0));
	child k = fork_child();
	if (!k.pid) {
		struct epoll_event e[2] = {{EPOLLIN}};
		CHECK(!epoll_ctl(poller, EPOLL_CTL_ADD, inherited, e) && !epoll_ctl(poller, EPOLL_CTL_ADD, OK(signalfd(-1, &two, 0)), e));
		pause_child(k);
		CHECK(!epoll_wait(poller, e, 2, 0) && !raise(SIGUSR1) && !raise(SIGUSR2) && epoll_wait(poller, e, 2, 0) == 2);
		_exit(0);
	}
	twice();
	join_child(k);
}

// Whatever holds a deleted file, its watch lives on and still hears of it.
static void watched_ghosts(void) {
	int fd = OK(inotify_init1(IN_NONBLOCK)), held[7], wds[7];
	OK(mkfifo("fifo", 0600));
	held[0] = OK(open("fifo", O_RDWR)), held[1] = OK(open(".", O_TMPFILE | O_RDWR, 0600)), held[2] = create("/dev/shm/f", "");
	held[3] = OK(open("/etc/passwd", O_RDWR)), held[4] = create("/etc/own", ""), held[5] = OK(memfd_create("m", 0)), held[6] = create("/etc/linked", "");
	for (int i = 0; i < 7; i++) wds[i] = OK(inotify_add_watch(fd, self(held[i]), IN_ATTRIB | IN_DELETE_SELF));
	int mapped = create("mapped", "x"), wd = OK(inotify_add_watch(fd, "mapped", IN_DELETE_SELF));
	void *at = mmap(0, 1, PROT_READ, MAP_SHARED, mapped, 0);
	CHECK(!close(mapped) && !unlink("mapped") && !unlink("fifo") && !unlink("/dev/shm/f") && !unlink("/etc/passwd") && !unlink("/etc/own"));
	CHECK(!link("/etc/linked", "/etc/other") && !unlink("/etc/linked"));
	heard(fd, 0, 0);
	twice();
	CHECK(!heard(fd, wd, IN_DELETE_SELF)); // A restore sets the memfd's attributes last, which shows.
	for (int i = 0; i < 7; i++) CHECK(!fchmod(held[i], 0700) && heard(fd, wds[i], IN_ATTRIB));
	munmap(at, 1);
	await_event(fd, wd, IN_DELETE_SELF);
}

static void watched_kernel_files(void) {
	char path[64];
	int fd = OK(inotify_init1(IN_NONBLOCK)), master = OK(posix_openpt(O_RDWR | O_NOCTTY));
	child reaped = fork_child();
	if (!reaped.pid) pause_child(reaped), _exit(0);
	child zombie = fork_child();
	if (!zombie.pid) pause_child(zombie), _exit(0);
	for (int i = 0; i < 4; i++) sprintf(path, "/proc/%d/%s", i & 1 ? zombie.pid : reaped.pid, i & 2 ? "net" : "."), OK(inotify_add_watch(fd, path, IN_ATTRIB));
	OK(inotify_add_watch(fd, ptsname(master), IN_ATTRIB));
	OK(inotify_add_watch(fd, "/dev/mqueue", IN_CREATE));
	join_child(reaped), put(zombie.link, "x");
	OK(waitid(P_PID, zombie.pid, &(siginfo_t){0}, WEXITED | WNOWAIT));
	twice();
}

static void entries_of_an_ended_leader(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pthread_create(&(pthread_t){0}, 0, rest, 0), pause_child(k), syscall(SYS_exit, 0);
	const char *names[] = {"maps", "mem", "mounts", "net/dev", "fd", "task", "cwd"};
	for (int i = 0; i < 7; i++) sprintf(path, "/proc/%d/%s", k.pid, names[i]), OK(open(path, i < 6 ? O_RDONLY : O_PATH | O_NOFOLLOW));
	put(k.link, "x");
	while (!access(path, F_OK)) sched_yield();
	twice();
	kill(k.pid, SIGKILL);
}

// The sandbox's own files in /etc have numbers that no restore can give back.
static void locked_without_its_number(void) {
	int fd = OK(open("/etc/hosts", O_RDWR));
	OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK}));
	refused("inode number cannot be kept");
	OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_UNLCK}));
	checkpoint();
}

// Three directories have had one path, and each has a deleted file. Each watcher hears of its own alone.
static void watched_namesakes_in(const char *top) {
	int fds[3], logs[3];
	OK(chdir(top));
	for (int i = 0; i < 3; i++) {
		CHECK(!mkdir("a", 0755) && !mkdir("a/logs", 0755));
		logs[i] = create("a/logs/log", "");
		OK(inotify_add_watch(fds[i] = OK(inotify_init1(IN_NONBLOCK)), "a/logs", IN_MODIFY | IN_DELETE_SELF));
		CHECK(!unlink("a/logs/log") && (i == 2 || (!rmdir("a/logs") && !rmdir("a"))));
	}
	twice();
	for (int i = 0; i < 3; i++) {
		CHECK(!events(fds[0]) && !events(fds[1]) && !events(fds[2]));
		put(logs[i], "x");
		CHECK(heard(fds[i], 1, IN_MODIFY));
	}
}

static void watched_namesakes(void) { watched_namesakes_in("/tmp/t"); }
static void watched_system_namesakes(void) { watched_namesakes_in("/etc"); }

// hold_entries opens whatever can be opened below a directory of /proc, and polls what can be polled.
static void hold_entries(const char *path, int poller, int depth) {
	DIR *dir = opendir(path);
	for (struct dirent *e; dir && (e = readdir(dir));) {
		char *name, b[8];
		if (*e->d_name == '.' || strstr(path, "/fd")) continue;
		OK(asprintf(&name, "%s/%s", path, e->d_name));
		open(name, O_PATH | O_NOFOLLOW), open(name, O_WRONLY | O_NOFOLLOW);
		int fd = open(name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
		(void)!read(fd, b, sizeof b), epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLPRI});
		if (e->d_type == DT_DIR && depth) hold_entries(name, poller, depth - 1 + !strcmp(e->d_name, "task"));
	}
}

static void every_entry(int reap) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d", k.pid);
	hold_entries(path, OK(epoll_create1(0)), 1);
	put(k.link, "x");
	OK(waitid(P_PID, k.pid, &(siginfo_t){0}, WEXITED | (reap ? 0 : WNOWAIT)));
	twice();
}

static void every_entry_of_a_zombie(void) { every_entry(0); }
static void every_entry_of_a_reaped_process(void) { every_entry(1); }

static void *show_entries(void *unused) {
	char path[64];
	sprintf(path, "/proc/%d/task/%d", getpid(), gettid());
	hold_entries(path, OK(epoll_create1(0)), 1);
	return unused;
}

static void every_entry_of_an_ended_thread(void) {
	pthread_t thread;
	CHECK(!pthread_create(&thread, 0, show_entries, 0) && !pthread_join(thread, 0));
	twice();
}

static void work_in(const char *entry, int reap) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d/%s", k.pid, entry);
	OK(chdir(path));
	put(k.link, "x");
	OK(waitid(P_PID, k.pid, &(siginfo_t){0}, WEXITED | (reap ? 0 : WNOWAIT)));
	twice();
}

static void in_a_zombie(void) { work_in("fd", 0), work_in("fdinfo", 0), work_in("task", 0), work_in("net", 0), work_in("net/stat", 0); }
static void in_the_network_of_a_reaped_process(void) { work_in("net", 1), work_in("net/stat", 1); }

static void watched_pipe(void) {
	int p[2], fd = OK(inotify_init1(IN_NONBLOCK));
	OK(pipe(p));
	OK(inotify_add_watch(fd, self(p[0]), IN_MODIFY | IN_ATTRIB));
	twice();
}

// One adder has closed both descriptors, and the other has ended.
static void signalfd_of_a_stranger(void) {
	sigset_t one;
	sigemptyset(&one), sigaddset(&one, SIGUSR1), sigprocmask(SIG_BLOCK, &one, 0);
	int poller = OK(epoll_create1(0)), fds[] = {OK(signalfd(-1, &one, 0)), OK(signalfd(-1, &one, 0))};
	child k[2];
	for (int i = 0; i < 2; i++)
		if (!(k[i] = fork_child()).pid) {
			CHECK(!epoll_ctl(poller, EPOLL_CTL_ADD, fds[i], &(struct epoll_event){EPOLLIN}) && !close(poller) && !close(fds[i]));
			pause_child(k[i]), _exit(0);
		}
	join_child(k[1]);
	twice();
	for (int i = 0; i < 2; i++) OK(epoll_ctl(poller, EPOLL_CTL_DEL, fds[i], 0));
	join_child(k[0]);
}

static void every_entry_of_a_live_process(void) {
	char path[64];
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	sprintf(path, "/proc/%d", k.pid);
	hold_entries(path, OK(epoll_create1(0)), 1);
	twice();
	join_child(k);
}

static void watched_oddities(void) {
	int fd = OK(inotify_init1(IN_NONBLOCK));
	CHECK(!symlink("x", "link") && !symlink("x", "/etc/link") && !mknod("/etc/fifo", S_IFIFO, 0));
	const char *names[] = {"link", "/etc/link", "/etc/fifo", "/bin", "/dev/null", "/run/stet", "/sys/kernel", "/proc/self", "/proc/sys/net", "/etc/hosts", "/dev/shm", "/run"};
	for (int i = 0; i < 12; i++) OK(inotify_add_watch(fd, names[i], IN_ATTRIB | IN_DONT_FOLLOW));
	for (int i = 0; i < 3; i++) CHECK(open(names[i], O_PATH | O_NOFOLLOW) > 0 && !unlink(names[i]));
	inotify_add_watch(fd, self(OK(socket(AF_UNIX, SOCK_STREAM, 0))), IN_ATTRIB), inotify_add_watch(fd, self(fd), IN_ATTRIB);
	twice();
}

// The watch ends when the last socket that holds the file is closed.
static void watch_lasts_with_its_socket(void) {
	const char *names[] = {"s", "/dev/shm/s", "/etc/s"};
	int watchers[3], sockets[3];
	for (int i = 0; i < 3; i++) {
		struct sockaddr_un at = {AF_UNIX};
		strcpy(at.sun_path, names[i]);
		OK(bind(sockets[i] = OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&at, sizeof at));
		CHECK(inotify_add_watch(watchers[i] = OK(inotify_init1(IN_NONBLOCK)), names[i], IN_DELETE_SELF) == 1 && !unlink(names[i]));
	}
	int before[3];
	for (int i = 0; i < 3; i++) before[i] = events(watchers[i]);
	twice();
	for (int i = 0; i < 3; i++) {
		struct inotify_event e;
		CHECK(events(watchers[i]) == before[i] && !close(sockets[i]));
		CHECK(poll(&(struct pollfd){watchers[i], POLLIN}, 1, 30000) == 1 && read(watchers[i], &e, sizeof e) == sizeof e && e.wd == 1 && e.mask == IN_DELETE_SELF);
	}
}

static char *entry_of(int pid, const char *kind, int fd) {
	char *path;
	OK(asprintf(&path, "/proc/%d/%s/%d", pid, kind, fd));
	return path;
}

// These entries exist only while the descriptor that they describe does.
static void entries_of_descriptors(void) {
	char b[256] = {0};
	int file = OK(dup2(create("f", "content"), 200));
	OK(lseek(file, 5, SEEK_SET));
	child k = fork_child();
	if (!k.pid) pause_child(k), _exit(0);
	int own = OK(open(entry_of(getpid(), "fdinfo", file), O_RDONLY)), half = OK(open(entry_of(k.pid, "fdinfo", file), O_RDONLY));
	int input = OK(open("/proc/thread-self/fdinfo/0", O_RDONLY)), link = OK(open(entry_of(k.pid, "fd", file), O_PATH | O_NOFOLLOW));
	CHECK(read(half, b, 4) == 4 && !strcmp(b, "pos:"));
	twice();
	CHECK(read(own, b, 7) == 7 && !strcmp(b, "pos:\t5\n") && read(half, b, 3) == 3 && !memcmp(b, "\t5\n", 3) && read(input, b, 4) == 4);
	CHECK(shows(own, entry_of(getpid(), "fdinfo", file)) && readlinkat(link, "", b, sizeof b) == 8 && !memcmp(b, "/tmp/t/f", 8));
	CHECK(!close(file) && pread(own, b, 1, 0) == -1);
	twice();
	CHECK(pread(own, b, 1, 0) == -1);
	join_child(k);
}

SCENARIOS(S(watch_lasts_with_its_socket), S(entries_of_descriptors), S(every_entry_of_a_live_process), S(watched_oddities),
	S(watched_namesakes), S(watched_system_namesakes), S(every_entry_of_a_zombie), S(every_entry_of_a_reaped_process),
	S(every_entry_of_an_ended_thread), S(in_a_zombie), S(in_the_network_of_a_reaped_process), S(watched_pipe), S(signalfd_of_a_stranger),
	S(locked_without_its_number), S(watched_ghosts), S(watched_kernel_files), S(entries_of_an_ended_leader),
	S(linked_socket), S(in_a_reaped_process), S(ended_watch), S(forgotten_watch), S(half_read_maps), S(half_read_texts), S(own_status), S(lines_by_seeks), S(mapping_of_forks), S(successor_of_a_deleted_file),
	S(neglected_watchers), S(signalfd_of_a_child),
	S(linked_into_a_successor), S(listed_and_removed), S(connected_without_tmp), S(entries_of_a_zombie), S(watched_parent), S(watched_system_parent),
	S(watched_working_directory), S(watched_socket), S(watched_deleted_socket))
