// calls SEED DIRECTORY makes random system calls without rest, and compares each result
// with a model. The work passes at random to children, threads and new programs.
// It answers each line on its input with "ok" after a full check, and waits as rest.h says.
#include "model.h"
#include "files.h"
#include "channels.h"
#include "../../../../internal/engine/memory/testdata/rest.h"

enum { CARRIED_MODEL = 99, HANDED_OVER = 11, THREAD_LOST };

static void use_counter(void) {
	int slot = pick(COUNTER, COUNTER);
	uint64_t n = 1 + draw(1000);
	if (slot < 0 || draw(8) == 0) {
		install(draw(FDS), eventfd(n, EFD_NONBLOCK), describe((struct description){.kind = COUNTER, .flags = O_RDWR | O_NONBLOCK, .position = n}));
	} else if (draw(2)) {
		must(eventfd_write(FIRST_FD + slot, n) == 0);
		described(slot)->position += n;
	} else {
		must((eventfd_read(FIRST_FD + slot, &n) == 0 ? n : 0) == described(slot)->position);
		described(slot)->position = 0;
	}
}

static void change_descriptors(void) {
	int from = pick(REGULAR, UDP);
	if (from < 0) return;
	if (draw(2)) {
		described(from)->refs++;
		install(draw(FDS), dup(FIRST_FD + from), m.fds[from].description);
	} else {
		vacate(from);
		must(close(FIRST_FD + from) == 0);
	}
}

static sigset_t queued;

static void use_signals(void) {
	siginfo_t info;
	if (m.signals_sent - m.signals_taken < 20 && draw(2)) return must(sigqueue(getpid(), SIGRTMIN, (union sigval){m.signals_sent++}) == 0);
	int got = sigtimedwait(&queued, &info, &(struct timespec){0});
	must(m.signals_taken == m.signals_sent ? got < 0 : got == SIGRTMIN && info.si_int == (int)m.signals_taken++);
}

static void check_all(void) {
	check_files();
	for (int slot = 0; slot < FDS; slot++) {
		struct description *d = described(slot);
		int fd = FIRST_FD + slot;
		must(fcntl(fd, F_GETFD) == (d->refs ? m.fds[slot].cloexec : -1));
		if (!d->refs) continue;
		must((fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_NONBLOCK)) == d->flags);
		if (d->kind != REGULAR) continue;
		must(lseek(fd, 0, SEEK_CUR) == (off_t)d->position);
		check_inode(fd, &m.inodes[d->object]);
	}
}

static void *work(void *unused);

static void *check_beside(void *unused) {
	check_all();
	return unused;
}

// An heir waits for the end of its parent, whose descriptors would hold locks and channels.
static void leave_to_child(void) {
	pid_t parent = getpid(), child = fork();
	must(child >= 0);
	if (child) _exit(HANDED_OVER);
	while (getppid() == parent) usleep(100);
	m.signals_taken = m.signals_sent;
	if (draw(4) == 0) must((draw(2) ? setsid() : setpgid(0, 0)) >= 0);
}

static void leave_to_program(void) {
	for (int i = 0; i < MAPS; i++) unmap(i);
	for (int slot = 0; slot < FDS; slot++)
		if (m.fds[slot].cloexec) vacate(slot);
	int fd = memfd_create("carried", MFD_CLOEXEC);
	must(write(fd, &m, sizeof m) == sizeof m && dup2(fd, CARRIED_MODEL) >= 0);
	must(execl("/proc/thread-self/exe", "calls", NULL) == 0);
}

static void change_tasks(void) {
	pthread_t thread;
	int status;
	pid_t child;
	switch (draw(5)) {
	case 0:
		return leave_to_child();
	case 1:
		return leave_to_program();
	case 2:
		must(pthread_create(&thread, 0, work, 0) == 0);
		syscall(SYS_exit, THREAD_LOST); // pthread_exit loads a library, which a fork could catch half done
	case 3:
		return must(pthread_create(&thread, 0, check_beside, 0) == 0 && pthread_join(thread, 0) == 0);
	default:
		if (!(child = fork())) check_all(), _exit(7);
		must(waitpid(child, &status, 0) == child && status == 7 << 8);
	}
}

static void *work(void *unused) {
	static const struct { int weight; void (*run)(void); } operations[] = {
		{12, open_file}, {12, change_names}, {70, use_file}, {6, open_channel}, {78, use_channel},
		{6, use_counter}, {8, change_descriptors}, {6, use_signals}, {2, change_tasks},
	};
	for (;;) {
		int i = 0;
		for (int n = draw(200); (n -= operations[i].weight) >= 0;) i++;
		m.step++;
		operations[i].run();
		if (ppoll(&(struct pollfd){0, POLLIN}, 1, &(struct timespec){0, m.step % 8 ? 0 : 200000}, NULL) <= 0) continue;
		must(read(0, buffer, 1) == 1);
		const char *paths[] = {"0/0", "0/1", "1/0", "1/1", "0", "1", "/app/calls", HELD};
		if (rest(*buffer, sizeof paths / sizeof *paths, paths)) continue;
		check_all();
		dprintf(1, "ok\n");
	}
}

int main(int argc, char **argv) {
	sigaddset(&queued, SIGRTMIN);
	if (argc == 1) {
		must(pread(CARRIED_MODEL, &m, sizeof m, 0) == sizeof m && close(CARRIED_MODEL) == 0);
		work(0);
	}
	m.seed = atol(argv[1]);
	umask(0);
	must(mkdir(argv[2], 0700) == 0 && chdir(argv[2]) == 0 && mkdir("0", 0700) == 0 && mkdir("1", 0700) == 0);
	must(sigprocmask(SIG_BLOCK, &queued, 0) == 0 && prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
	hold_by_mapping();
	dprintf(1, "ready\n");
	if (fork() == 0) work(0);
	int status = 0;
	while (wait(&status) > 0 && status == HANDED_OVER << 8) {}
	return dprintf(1, "FAIL: the last process to end had status %#x (errno: %m)\n", status), 1;
}
