#include "kinds.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <time.h>

static void control(int ep, int op, int fd, uint32_t mask, uint64_t data) {
	OK(epoll_ctl(ep, op, fd, &(struct epoll_event){mask, {.u64 = data}}));
}

// ready returns the sum of the data of all events.
static uint64_t ready(int ep) {
	static struct epoll_event e[8192];
	uint64_t sum = 0;
	for (int n = OK(epoll_wait(ep, e, 8192, 0)); n--;) sum += e[n].data.u64;
	return sum;
}

static void epolls(void) {
	int outer = OK(epoll_create1(0)), ep = OK(epoll_create1(0)), level[2], edge[2], shot[2], s[2];
	CHECK(!pipe(level) && !pipe(edge) && !pipe(shot) && !socketpair(AF_UNIX, SOCK_STREAM, 0, s));
	control(outer, EPOLL_CTL_ADD, ep, EPOLLIN, 1ULL << 63);
	control(ep, EPOLL_CTL_ADD, level[0], EPOLLIN, 1);
	control(ep, EPOLL_CTL_ADD, edge[0], EPOLLIN | EPOLLET, 2);
	control(ep, EPOLL_CTL_ADD, shot[0], EPOLLIN | EPOLLONESHOT, 4);
	control(ep, EPOLL_CTL_ADD, s[0], EPOLLIN | EPOLLONESHOT, 8);
	put(shot[1], "x"), put(s[1], "x");
	CHECK(ready(ep) == 12 && gives(shot[0], "x"));
	put(level[1], "x"), put(edge[1], "x");
	await_cuts();
	close(s[1]), put(shot[1], "x");
	CHECK(ready(outer) == 1ULL << 63 && ready(ep) == 3 && ready(ep) == 1 && gives(level[0], "x") && !ready(outer));
	control(ep, EPOLL_CTL_MOD, shot[0], EPOLLIN | EPOLLONESHOT, 16);
	CHECK(ready(ep) == 16 && !ready(ep));
}

// Entries outlive the numbers under which they were added.
static void epoll_numbers(void) {
	int ep = OK(epoll_create1(0)), kept[3];
	for (int i = 0; i < 3; i++) {
		kept[i] = OK(eventfd(0, 0));
		control(ep, EPOLL_CTL_ADD, OK(dup3(kept[i], i ? 50 : 51, O_CLOEXEC)), EPOLLIN, 1 << i);
	}
	close(51);
	child k = fork_child();
	if (!k.pid) close(ep), pause_child(k), _exit(eventfd_write(kept[1], 1));
	close(kept[1]);
	await_cuts();
	CHECK(!eventfd_write(kept[0], 1) && ready(ep) == 1 && !eventfd_write(50, 1) && ready(ep) == 5);
	FAILS(fcntl(51, F_GETFD), EBADF);
	CHECK(fcntl(50, F_GETFD) == FD_CLOEXEC);
	control(ep, EPOLL_CTL_DEL, 50, 0, 0);
	put(k.link, "x");
	CHECK(!waitid(P_PID, k.pid, &(siginfo_t){0}, WEXITED) && ready(ep) == 1);
}

static void counters(void) {
	int plain = OK(eventfd(0, EFD_NONBLOCK)), semaphore = OK(eventfd(2, EFD_SEMAPHORE));
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGUSR1), sigaddset(&set, SIGRTMAX), sigprocmask(SIG_BLOCK, &set, 0);
	int signals = OK(signalfd(-1, &set, SFD_NONBLOCK)), ep = OK(epoll_create1(0));
	control(ep, EPOLL_CTL_ADD, signals, EPOLLIN, 1);
	CHECK(!eventfd_write(plain, -2ULL) && !raise(SIGUSR1));
	await_cuts();
	eventfd_t n;
	struct signalfd_siginfo info;
	CHECK(!eventfd_read(plain, &n) && n == -2ULL && !eventfd_read(semaphore, &n) && n == 1 && events(semaphore) & POLLIN);
	FAILS(eventfd_read(plain, &n), EAGAIN);
	CHECK(read(signals, &info, sizeof info) > 0 && info.ssi_signo == SIGUSR1 && !ready(ep) && !raise(SIGRTMAX) && ready(ep));
}

static double seconds(struct timespec t) { return t.tv_sec + t.tv_nsec / 1e9; }

static double now(int clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return seconds(t);
}

static int timer(int clock, int flags, struct itimerspec spec) {
	int fd = OK(timerfd_create(clock, 0));
	OK(timerfd_settime(fd, flags, &spec, 0));
	return fd;
}

static void timers(void) {
	int clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME}, far[3];
	long due[3];
	for (int i = 0; i < 3; i++) far[i] = timer(clocks[i], TFD_TIMER_ABSTIME, (struct itimerspec){{7, 0}, {due[i] = now(clocks[i]) + 1000}});
	int fired = timer(CLOCK_MONOTONIC, 0, (struct itimerspec){.it_value = {0, 1}}), idle = timer(CLOCK_MONOTONIC, 0, (struct itimerspec){0});
	int ticking = timer(CLOCK_MONOTONIC, 0, (struct itimerspec){{0, 1000000}, {0, 1000000}});
	usleep(50000);
	await_cuts();
	struct itimerspec left;
	uint64_t n;
	for (int i = 0; i < 3; i++) {
		double before = now(clocks[i]);
		CHECK(!timerfd_gettime(far[i], &left) && left.it_interval.tv_sec == 7);
		CHECK(before + seconds(left.it_value) < due[i] + 5 && now(clocks[i]) + seconds(left.it_value) > due[i] - 0.001);
	}
	CHECK(read(fired, &n, 8) == 8 && n == 1 && !events(fired) && !events(idle));
	CHECK(read(ticking, &n, 8) == 8 && n >= 50 && read(ticking, &n, 8) == 8);
}

static void pidfds(void) {
	child live = fork_child();
	if (!live.pid) pause_child(live), _exit(0);
	child dead = fork_child();
	if (!dead.pid) pause_child(dead), _exit(0);
	int a = OK(syscall(SYS_pidfd_open, live.pid, 0)), b = OK(syscall(SYS_pidfd_open, dead.pid, 0));
	join_child(dead);
	await_cuts();
	siginfo_t info;
	FAILS(syscall(SYS_pidfd_send_signal, b, 0, 0, 0), ESRCH);
	CHECK(events(b) & POLLIN && !events(a) && !syscall(SYS_pidfd_send_signal, a, SIGKILL, 0, 0));
	CHECK(!waitid(P_PIDFD, a, &info, WEXITED) && info.si_pid == live.pid);
}

// next reports whether the queue holds exactly this event.
static int next(int fd, int wd, uint32_t mask, const char *name) {
	struct { struct inotify_event e; char name[256]; } b = {0};
	long n = read(fd, &b, sizeof b);
	return n == (long)(sizeof b.e + b.e.len) && b.e.wd == wd && b.e.mask == mask && !strcmp(b.name, name);
}

static void watches(void) {
	int open_file = create("open", "x"), gone = create("gone", "x");
	OK(mmap(0, 4096, PROT_READ, MAP_PRIVATE, open_file, 0));
	CHECK(!mkdir("sub", 0755) && !mkdir("/usr/share/watched", 0755));
	int fd = OK(inotify_init1(IN_NONBLOCK)), other = OK(inotify_init1(IN_NONBLOCK));
	int unlinked = OK(inotify_add_watch(other, "gone", IN_MODIFY));
	OK(unlink("gone"));
	OK(inotify_rm_watch(fd, OK(inotify_add_watch(fd, "sub", IN_CREATE))));
	CHECK(next(fd, 1, IN_IGNORED, ""));
	int sub = OK(inotify_add_watch(fd, "sub", IN_CREATE));
	OK(rename("sub", "moved"));
	int here = OK(inotify_add_watch(fd, ".", IN_ALL_EVENTS)), system = OK(inotify_add_watch(fd, "/usr/share/watched", IN_CREATE));
	int host = OK(inotify_add_watch(fd, "/etc/passwd", IN_ATTRIB));
	int own = create("/etc/own", ""), written = OK(inotify_add_watch(fd, "/etc/own", IN_MODIFY));
	OK(inotify_add_watch(fd, "/run/stet", IN_ALL_EVENTS));
	int last = OK(inotify_add_watch(fd, "/", IN_ALL_EVENTS));
	await_cuts();
	CHECK(!events(fd) && !events(other));
	CHECK(!mknod("new", S_IFREG, 0) && next(fd, here, IN_CREATE, "new"));
	CHECK(!mknod("moved/new", S_IFREG, 0) && next(fd, sub, IN_CREATE, "new"));
	CHECK(!mknod("/usr/share/watched/new", S_IFREG, 0) && next(fd, system, IN_CREATE, "new"));
	CHECK(!chmod("/etc/passwd", 0644) && next(fd, host, IN_ATTRIB, ""));
	put(own, "y");
	CHECK(next(fd, written, IN_MODIFY, ""));
	put(gone, "y");
	CHECK(next(other, unlinked, IN_MODIFY, "") && inotify_add_watch(fd, "new", IN_OPEN) == last + 1);
}

static void unread_events(void) {
	struct { struct inotify_event e; char name[16]; } b[4];
	int fd = OK(inotify_init1(IN_NONBLOCK)), wd = OK(inotify_add_watch(fd, ".", IN_CREATE | IN_MOVE));
	CHECK(!mkdir("a", 0755) && !rename("a", "b"));
	await_cuts();
	CHECK(read(fd, b, sizeof b) == 3 * sizeof *b && b[0].e.wd == wd && b[0].e.mask == (IN_CREATE | IN_ISDIR));
	CHECK(!strcmp(b[1].name, "a") && !strcmp(b[2].name, "b") && b[1].e.cookie && b[1].e.cookie == b[2].e.cookie);
	CHECK(!mknod("c", S_IFREG, 0) && next(fd, wd, IN_CREATE, "c"));
}

static void busy_watcher(void) {
	int fd = OK(inotify_init()), wd = OK(inotify_add_watch(fd, ".", IN_CREATE | IN_DELETE));
	dprintf(1, "ready\n");
	while (!(events(0) & POLLIN)) {
		CHECK(!mknod("a", S_IFREG, 0) && next(fd, wd, IN_CREATE, "a"));
		CHECK(!unlink("a") && next(fd, wd, IN_DELETE, "a"));
	}
}

static void raise_limit(void) {
	struct rlimit limit;
	CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && (limit.rlim_cur = limit.rlim_max, !setrlimit(RLIMIT_NOFILE, &limit)));
}

// many holds 5,000 descriptors: a fifth each of files, pipe ends, sockets, eventfds and duplicates.
static void many(void) {
	static int files[1000], pipes[500][2], socks[500][2], counts[1000], copies[1000];
	char name[16];
	raise_limit();
	int ep = OK(epoll_create1(0));
	for (int i = 0; i < 1000; i++) {
		sprintf(name, "%d", i);
		files[i] = create(name, name), copies[i] = OK(dup(files[i])), counts[i] = OK(eventfd(i, 0));
		control(ep, EPOLL_CTL_ADD, counts[i], EPOLLIN, 1);
		if (i >= 500) continue;
		CHECK(!pipe(pipes[i]) && !socketpair(AF_UNIX, SOCK_STREAM, 0, socks[i]));
		control(ep, EPOLL_CTL_ADD, pipes[i][0], EPOLLIN, 1000);
		if (i % 10 == 0) put(pipes[i][1], name);
	}
	// One entry's number now belongs to another eventfd, which is not in the instance.
	int reused = counts[7];
	counts[7] = OK(dup(reused));
	CHECK(dup2(OK(eventfd(0, 0)), reused) == reused);
	await_cuts();
	CHECK(ready(ep) == 999 + 50 * 1000);
	control(ep, EPOLL_CTL_ADD, reused, EPOLLIN, 1);
	for (int i = 0; i < 1000; i++) {
		eventfd_t n;
		sprintf(name, "%d", i);
		CHECK(gives(files[i], name) && gives(copies[i], "") && (!i || (!eventfd_read(counts[i], &n) && n == (eventfd_t)i)));
		if (i >= 500) continue;
		put(socks[i][0], name);
		CHECK(gives(socks[i][1], name) && (i % 10 || gives(pipes[i][0], name)));
	}
}

// 5,000 descriptions that only kcmp can tell apart, every tenth with a second descriptor.
static void many_alike(void) {
	static int fds[5000];
	raise_limit();
	close(create("f", "x"));
	for (int i = 0; i < 5000; i++) fds[i] = OK(i % 10 == 9 ? dup(fds[i - 1]) : open("f", O_RDONLY));
	await_cuts();
	for (int i = 0; i < 5000; i++) CHECK(gives(fds[i], i % 10 == 9 ? "" : "x"));
}

// As a development server does, for a tree of 5,000 directories.
static void many_watches(void) {
	char name[16];
	int fd = OK(inotify_init());
	for (int i = 1; i <= 5000; i++) sprintf(name, "%d", i), OK(mkdir(name, 0755)), OK(inotify_add_watch(fd, name, IN_CREATE));
	await_cuts();
	CHECK(!mknod("4321/new", S_IFREG, 0) && next(fd, 4321, IN_CREATE, "new"));
}

// An overlay gives its directories numbers that its files have too.
static void system_watches(void) {
	char name[32];
	int fd = OK(inotify_init1(IN_NONBLOCK));
	for (int i = 1; i <= 200; i++) sprintf(name, "/etc/w%d", i), OK(i % 2 ? mkdir(name, 0755) : mknod(name, S_IFREG, 0));
	for (int i = 1; i <= 200; i++) sprintf(name, "/etc/w%d", i), OK(inotify_add_watch(fd, name, IN_ATTRIB));
	await_cuts();
	for (int i = 1; i <= 200; i++) {
		sprintf(name, "/etc/w%d", i);
		CHECK(!chmod(name, 0700) && next(fd, i, i % 2 ? IN_ATTRIB | IN_ISDIR : IN_ATTRIB, ""));
	}
}

SCENARIOS(S(system_watches), S(many_watches), S(many_alike), S(epolls), S(epoll_numbers), S(counters), S(timers), S(pidfds), S(watches), S(unread_events), S(busy_watcher), S(many))
