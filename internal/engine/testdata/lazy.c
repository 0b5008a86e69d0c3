// Each story runs just after a restore on demand, while most of its memory is still missing.
#include <linux/filter.h>
#include <linux/seccomp.h>

enum { PAGE = 4096, PAGES = 8192, SIZE = PAGE * PAGES, WORDS = PAGE / 8, PART = 64 };

static volatile uint64_t *memory;

static volatile uint64_t *at(long page) { return memory + page * WORDS; }
static int saved(volatile uint64_t *p, long page) { return p[0] == page + 1 && p[WORDS - 1] == ~page; }
static int zeros(volatile uint64_t *p) { return p[0] == 0 && p[WORDS - 1] == 0; }
static void *address(long page) { return (void *)at(page); }

static void expect(long from, long to) {
	for (long i = from; i < to; i++) CHECK(saved(at(i), i));
}

static atomic_long racing = -1;

static void *reader(void *_) {
	for (long first; (first = racing) < PAGES;)
		for (long i = first; first >= 0 && i < first + PART; i++) {
			uint64_t word = at(i)[0];
			CHECK(word == 0 || word == i + 1);
		}
	return NULL;
}

// One thread reads ranges while another discards, unmaps and replaces them.
static void discard(void) {
	pthread_t thread;
	CHECK(pthread_create(&thread, NULL, reader, NULL) == 0);
	for (long first = 0; first < PAGES / 2; first += PART) {
		racing = first;
		if (first / PART % 3)
			CHECK(madvise(address(first), PART * PAGE, MADV_DONTNEED) == 0);
		else
			CHECK(mmap(address(first), PART * PAGE, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == address(first));
		for (long i = first; i < first + PART; i += 5) CHECK(zeros(at(i)));
	}
	racing = PAGES;
	CHECK(munmap(address(PAGES / 2), PAGE) == 0 && mprotect(address(PAGES / 2 + 3), 2 * PAGE, PROT_READ) == 0);
	expect(PAGES / 2 + 1, PAGES / 2 + PART);
	at(PAGES - 2)[1] = 7;
	int ends[2]; // The kernel waits for a page too.
	CHECK(pipe(ends) == 0 && write(ends[1], address(PAGES - PART), 8) == 8 && read(ends[0], (void *)(at(PAGES - 1) + 1), 8) == 8);
	for (int round = 0; round < 3; round++) {
		if (round == 0) ask("early");
		else checkpoint();
		for (long i = 0; i < PAGES / 2; i++) CHECK(zeros(at(i)));
		expect(PAGES / 2 + 1, PAGES);
		CHECK(at(PAGES - 2)[1] == 7 && at(PAGES - 1)[1] == PAGES - PART + 1);
	}
}

// It says no more unless the call fails.
static void discard_all(void) {
	puts("discarding");
	if (syscall(SYS_madvise, address(0), (long)SIZE, MADV_DONTNEED)) puts("failed");
	pause();
}

// The call waits for the load, and then keeps the thread from stopping.
static void unstoppable(void) {
	puts("forking");
	long child = syscall(SYS_clone, CLONE_VFORK | SIGCHLD, 0, 0, 0, 0);
	if (child == 0) {
		usleep(700000);
		_exit(0);
	}
	CHECK(waitpid(child, NULL, 0) == child);
	ask("stoppable");
}

static void forks(void) {
	puts("forking");
	for (long first = 0; first < PAGES; first += 4 * PART) {
		int status, child = fork();
		if (child == 0) {
			expect(first, first + 4 * PART);
			_exit(0);
		}
		CHECK(waitpid(child, &status, 0) == child && status == 0);
	}
	puts("forked");
}

// The halves change places, so each address has another saved page.
static void remap(void) {
	void *spare = mmap(NULL, SIZE / 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	void *places[] = {spare, address(0), address(PAGES / 2), spare};
	for (int i = 0; i < 3; i++) CHECK(mremap(places[i + 1], SIZE / 2, SIZE / 2, MREMAP_MAYMOVE | MREMAP_FIXED, places[i]) == places[i]);
	for (int round = 0; round < 2; round++) {
		for (long i = 0; i < PAGES; i++) CHECK(saved(at(i), (i + PAGES / 2) % PAGES));
		if (round == 0) checkpoint();
	}
}

// The mapping grows in place once the load is over, and can later be moved as one.
static void grow(void) {
	void *spare = mmap(NULL, SIZE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	CHECK(mremap(address(0), SIZE / 2, SIZE / 2 + PAGE, 0) == address(0));
	at(PAGES / 2)[0] = 1;
	ask("grown");
	CHECK(mremap(address(0), SIZE / 2 + PAGE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, spare) == spare);
	memory = spare;
	expect(0, PAGES / 2);
}

static void peek(void) {
	uint64_t word;
	int mem = open("/proc/self/mem", O_RDONLY);
	CHECK(pread(mem, &word, 8, (off_t)at(PAGES / 2)) == 8 && word == PAGES / 2 + 1);
}

static int ends[2];
static atomic_int writer;

static void *write_much(void *unused) {
	static char bytes[1 << 18];
	writer = gettid();
	CHECK(write(ends[1], bytes, sizeof bytes) == sizeof bytes && close(ends[1]) == 0);
	return unused;
}

// A signal that it ignores reaches a thread in the middle of a write.
static void ignored(void) {
	static char taken[4096];
	pthread_t thread;
	CHECK(pipe(ends) == 0 && pthread_create(&thread, 0, write_much, 0) == 0 && read(ends[0], taken, 1) == 1);
	CHECK(syscall(SYS_tgkill, getpid(), writer, SIGWINCH) == 0);
	ask("signalled");
	while (read(ends[0], taken, sizeof taken) > 0) {}
	CHECK(pthread_join(thread, 0) == 0);
}

static void *signal_itself(void *unused) {
	CHECK(syscall(SYS_tgkill, getpid(), gettid(), SIGWINCH) == 0);
	return unused;
}

// It reaches another thread, and so only the load's end wakes the writer.
static void bystander(void) {
	static char taken[4096];
	pthread_t threads[2];
	CHECK(pipe(ends) == 0 && pthread_create(threads, 0, write_much, 0) == 0 && read(ends[0], taken, 1) == 1);
	CHECK(pthread_create(threads + 1, 0, signal_itself, 0) == 0);
	ask("signalled");
	while (read(ends[0], taken, sizeof taken) > 0) {}
	CHECK(pthread_join(threads[0], 0) == 0 && pthread_join(threads[1], 0) == 0);
}

static void *write_some(void *unused) {
	static char bytes[1 << 18];
	return (void *)write(ends[1], bytes, sizeof bytes);
}

// The number of a write names another file by the time that a signal which is ignored reaches its thread. It returns its count, as at a checkpoint.
static void renumbered(void) {
	static char taken[4096];
	pthread_t thread;
	void *written;
	long sum = 1;
	CHECK(pipe(ends) == 0 && pthread_create(&thread, 0, write_some, 0) == 0 && read(ends[0], taken, 1) == 1);
	CHECK(dup2(open("/dev/null", O_WRONLY), ends[1]) == ends[1] && pthread_kill(thread, SIGURG) == 0);
	ask("signalled");
	for (long n; (n = read(ends[0], taken, sizeof taken)) > 0;) sum += n;
	CHECK(pthread_join(thread, &written) == 0 && (long)written == sum);
}

static void *await_input(void *unused) {
	int epoll = epoll_create1(0);
	struct epoll_event event = {EPOLLIN};
	CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &event) == 0 && epoll_wait(epoll, &event, 1, -1) == 1);
	return unused;
}

static void *poll_input(void *unused) {
	CHECK(poll(&(struct pollfd){ends[0], POLLIN}, 1, -1) == 1);
	return unused;
}

static void *drain_after_input(void *from) {
	static char taken[4096];
	poll_input(0);
	while (read((long)from, taken, sizeof taken) > 0) {}
	return 0;
}

// The signal wakes this thread in its write, and another takes it.
static void *write_until_input(void *unused) {
	static char bytes[1 << 18];
	sigset_t all, before;
	int own[2];
	pthread_t reader;
	CHECK(!pipe(own) && !sigfillset(&all) && !pthread_sigmask(SIG_BLOCK, &all, &before) && !pthread_create(&reader, 0, drain_after_input, (void *)(long)own[0]));
	CHECK(!pthread_sigmask(SIG_SETMASK, &before, 0) && write(own[1], bytes, sizeof bytes) == sizeof bytes && !close(own[1]) && !pthread_join(reader, 0));
	return unused;
}

static atomic_int unready;

static void *replace_and_drain(void *own) {
	static char taken[4096];
	int from = ((int *)own)[0], to = ((int *)own)[1];
	long sum = 0;
	CHECK(poll(&(struct pollfd){from, POLLIN}, 1, -1) == 1 && dup2(open("/dev/null", O_WRONLY), to) == to);
	unready--;
	poll_input(0);
	for (long n; (n = read(from, taken, sizeof taken)) > 0;) sum += n;
	return (void *)sum;
}

// The same, but by then the number names another file, which must get none of the bytes.
static void *write_to_replaced(void *unused) {
	static char bytes[1 << 18];
	int own[2];
	void *taken;
	pthread_t reader;
	CHECK(!pipe(own) && !pthread_create(&reader, 0, replace_and_drain, own));
	long written = write(own[1], bytes, sizeof bytes);
	CHECK(!pthread_join(reader, &taken) && written == (long)taken);
	return unused;
}

static void forbid_restarts(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_restart_syscall, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}));
}

// It has a timer send its process a signal that is ignored, and is often the one to take it.
static void *pester(void *unused) {
	sigset_t set;
	CHECK(signal(SIGALRM, SIG_IGN) != SIG_ERR && !sigemptyset(&set) && !sigaddset(&set, SIGALRM) && !pthread_sigmask(SIG_BLOCK, &set, 0));
	while (unready) usleep(1000);
	for (int i = 0; i < 30; i++) {
		ualarm(20, 0);
		for (int tries = 0; tries < 5 && sigtimedwait(&set, 0, &(struct timespec){0}) < 0; tries++) {}
	}
	ualarm(0, 0);
	ask("signalled");
	CHECK(write(ends[1], "", 1) == 1);
	return unused;
}

// A signal that it ignores wakes one thread, and another takes it.
static void stolen(void *(*await)(void *)) {
	pthread_t threads[17];
	CHECK(pipe(ends) == 0);
	for (int i = 0; i < 17; i++) CHECK(pthread_create(threads + i, 0, i < 16 ? await : pester, 0) == 0);
	for (int i = 0; i < 17; i++) CHECK(pthread_join(threads[i], 0) == 0);
}

static atomic_int stage;

// It stands still for its first signal until the load is over. The second is for the leader, and is queued if that is still traced.
static void *overtake(void *unused) {
	sigset_t set;
	CHECK(!sigemptyset(&set) && !sigaddset(&set, SIGWINCH) && !pthread_sigmask(SIG_BLOCK, &set, 0));
	pid_t pid = getpid(), tid = gettid();
	while (stage != 1) usleep(1000);
	stage = 2;
	CHECK(!syscall(SYS_tgkill, pid, tid, SIGURG) && !kill(pid, SIGWINCH) && !sigpending(&set) && !sigismember(&set, SIGWINCH));
	stage = 3;
	return unused;
}

static void *announce(void *unused) {
	while (stage < 2) usleep(1000);
	ask("signalled");
	return unused;
}

static void overtaking(void) {
	pthread_t threads[2];
	CHECK(!pthread_create(threads, 0, overtake, 0) && !pthread_create(threads + 1, 0, announce, 0));
	for (stage = 1; stage != 3;) {}
	CHECK(!pthread_join(threads[0], 0) && !pthread_join(threads[1], 0));
}

static void *spin(void *unused) {
	for (stage = 1; stage == 1;) {}
	return unused;
}

static void *send_input(void *unused) {
	while (!stage) usleep(1000);
	ask("waiting");
	CHECK(stage++ && write(ends[1], "", 1) == 1);
	return unused;
}

// The first thread is in a wait that any wake fails, and only the load's end stops the second.
static void last_moment(void) {
	pthread_t threads[2];
	CHECK(!pipe(ends) && !pthread_create(threads, 0, spin, 0) && !pthread_create(threads + 1, 0, send_input, 0));
	await_input(0);
	CHECK(!pthread_join(threads[0], 0) && !pthread_join(threads[1], 0));
}

// The engine looks at the path, whose page is missing.
static void open_missing(void) {
	char *volatile path = address(PAGES / 2);
	CHECK(open("/dev/null", O_RDONLY) >= 0); // That loads whatever else the call touches.
	ask("opening");
	(void)!open(path, O_RDONLY);
	puts("opened");
}

static void sweep(void) {
	puts("reading");
	expect(0, PAGES);
	puts("read");
}

int main(int argc, char **argv) {
	setvbuf(stdout, NULL, _IONBF, 0);
	memory = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	for (long i = 0; i < PAGES; i++) at(i)[0] = i + 1, at(i)[WORDS - 1] = ~i;
	if (!strcmp(argv[1], "grow")) CHECK(munmap(address(PAGES / 2), SIZE / 2) == 0);
	if (!strcmp(argv[1], "filtered")) forbid_restarts();
	ask("ready");
	if (!strcmp(argv[1], "discard")) discard();
	if (!strcmp(argv[1], "discard_all")) discard_all();
	if (!strcmp(argv[1], "forks")) forks();
	if (!strcmp(argv[1], "unstoppable")) unstoppable();
	if (!strcmp(argv[1], "remap")) remap();
	if (!strcmp(argv[1], "grow")) grow();
	if (!strcmp(argv[1], "peek")) peek();
	if (!strcmp(argv[1], "ignored")) ignored();
	if (!strcmp(argv[1], "bystander")) bystander();
	if (!strcmp(argv[1], "renumbered")) renumbered();
	if (!strcmp(argv[1], "stolen")) stolen(await_input);
	if (!strcmp(argv[1], "filtered")) stolen(poll_input);
	if (!strcmp(argv[1], "writers")) stolen(write_until_input);
	if (!strcmp(argv[1], "replaced")) atomic_fetch_add(&unready, 16), stolen(write_to_replaced);
	if (!strcmp(argv[1], "overtaking")) overtaking();
	if (!strcmp(argv[1], "last_moment")) last_moment();
	if (!strcmp(argv[1], "open_missing")) open_missing();
	if (!strcmp(argv[1], "sweep")) sweep();
	ask("done");
	return 0;
}
