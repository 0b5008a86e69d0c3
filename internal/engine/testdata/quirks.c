// Each story is a rare state of a thread, which is restored or else refused by the cut.

static int ends[2];
static atomic_int step;

// nap sets step, and sleeps until the story's end.
static void nap(void) {
	char c;
	step++;
	CHECK(syscall(SYS_read, ends[0], &c, 1) == 1);
}

static void await_step(int n) {
	while (step < n) usleep(1000);
	usleep(20000);
}

static void exit_signal(void) {
	long child = syscall(SYS_clone, 100, 0, 0, 0, 0);
	if (!child) nap(), _exit(0);
	checkpoint();
	if (child < 0) return; // Newer kernels refuse it.
	int status;
	CHECK(write(ends[1], "", 1) == 1 && waitpid(child, &status, __WCLONE) == child && status == 0);
}

static void *set_base(void *base) {
	nap();
	__asm__ volatile("wrgsbase %0" ::"r"(base));
	nap();
	void *now;
	__asm__ volatile("rdgsbase %0" : "=r"(now));
	CHECK(now == base);
	return 0;
}

static void *set_selector(void *base) {
	nap();
	__asm__ volatile("mov %0, %%es" ::"r"(0x28));
	nap();
	return 0;
}

static void in_thread(void *(*f)(void *)) {
	pthread_t thread;
	CHECK(pthread_create(&thread, 0, f, (void *)-4096) == 0);
	await_step(1);
	cut();
	CHECK(write(ends[1], "", 1) == 1);
	await_step(2);
	for (int i = 0; i < 2; i++) refused("segment registers"); // Every other cut of a test stops the sleepers.
	CHECK(write(ends[1], "", 1) == 1 && pthread_join(thread, 0) == 0);
}

static void base(void) { in_thread(set_base); }
static void selector(void) { in_thread(set_selector); }

static void full_queue(void) {
	sigset_t set;
	int n = 0;
	CHECK(!sigemptyset(&set) && !sigaddset(&set, SIGRTMIN) && !sigprocmask(SIG_BLOCK, &set, 0));
	for (int i = 0; i < 100; i++) CHECK(timer_create(CLOCK_MONOTONIC, 0, &(timer_t){0}) == 0);
	while (sigqueue(getpid(), SIGRTMIN, (union sigval){n}) == 0) n++;
	checkpoint();
	while (sigtimedwait(&set, 0, &(struct timespec){0}) > 0) n--;
	CHECK(n == 0);
}

static void cramped_vfork(void) {
	struct rlimit limit = {96 << 20, 96 << 20};
	int status;
	CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
	while (mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {}
	if (!vfork()) _exit(write(1, "<<checkpoint>>\n", 15) < 0 || read(0, &status, 1) != 1);
	CHECK(wait(&status) > 0 && status == 0);
}

static void annex(void) {
	char line[256];
	unsigned long start = 0;
	clock();
	checkpoint();
	for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);)
		if (!strncmp(line, "4e57", 4) && strstr(line, "r-xp") && !start) start = strtoul(line, 0, 16);
	CHECK(!start || munmap((char *)start + 4096, 4096) == 0);
	checkpoint();
}

// The child computes for a while, and is restored twice. It ends after 3 s in all.
static void processor_limit(void) {
	pid_t child = fork();
	if (!child) {
		CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){3, 3}) == 0);
		for (int i = 1; i <= 2; i++) {
			while (clock() < i * 0.7 * CLOCKS_PER_SEC) {}
			checkpoint();
		}
		while (clock() < 2.5 * CLOCKS_PER_SEC) {}
		CHECK(write(ends[1], "", 1) == 1);
		while (clock() < 3.5 * CLOCKS_PER_SEC) {}
		for (;;) pause();
	}
	int status;
	CHECK(close(ends[1]) == 0 && waitpid(child, &status, 0) == child && status == SIGKILL);
	nap();
}

// It uses more than its limit only with what it had used when it said "ready", and then waits to be killed.
static void lasting_limit(void) {
	CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){2, 2}) == 0);
	while (clock() < CLOCKS_PER_SEC) {}
	CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n' && dprintf(1, "alive\n") > 0 && getchar() == '\n');
	while (clock() < 2.3 * CLOCKS_PER_SEC) {}
	for (;;) pause();
}

// own_time is processor time as a program without a known C library reads it, which a restore starts afresh.
static double own_time(void) {
	struct timespec t;
	CHECK(syscall(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &t) == 0);
	return t.tv_sec + t.tv_nsec / 1e9;
}

// It gives its next task a second or two, and uses hardly any of that.
static void later_limit(void) {
	while (own_time() < 2.1) {}
	checkpoint();
	rlim_t seconds = own_time() + 2;
	CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){seconds, seconds}) == 0);
	for (int i = 0; i < 2; i++) checkpoint();
}

static atomic_int warnings;
static void warn(int unused) { warnings++; }

// It gives each job 2 s from its clock, which after a restore is the same limit again. Only the third job takes that long.
static void same_limit(void) {
	CHECK(signal(SIGXCPU, warn) != SIG_ERR);
	for (int job = 0; job < 2; job++) {
		if (job) checkpoint();
		double began = own_time();
		CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){(rlim_t)began + 2, RLIM_INFINITY}) == 0);
		while (own_time() < began + 1.4) {}
		CHECK(!warnings);
	}
	while (!warnings) CHECK(own_time() < 3);
}

// A limit that is set after a restore counts from that restore, and still ends the process.
static void new_limit(void) {
	int status;
	volatile double *used = mmap(0, sizeof *used, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	if (!fork()) {
		while (own_time() < 1.5) {}
		checkpoint();
		CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){1, 1}) == 0);
		while ((*used = own_time()) < 3) {}
		_exit(0);
	}
	CHECK(wait(&status) > 0 && status == SIGKILL && *used > 0.5);
}

int main(int argc, char **argv) {
	CHECK(pipe(ends) == 0);
#define STORY(name) if (!strcmp(argv[1], #name)) return name(), 0;
	STORY(exit_signal) STORY(base) STORY(selector) STORY(full_queue) STORY(cramped_vfork) STORY(annex) STORY(processor_limit) STORY(later_limit) STORY(new_limit) STORY(same_limit) STORY(lasting_limit)
	return 1;
}
