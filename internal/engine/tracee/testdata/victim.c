// Answers each line of input once every thread has shown that it is intact.
static atomic_int turn, proofs;
static atomic_long handled;

static void check_mask(void) {
	sigset_t mask;
	CHECK(pthread_sigmask(SIG_BLOCK, 0, &mask) == 0 && sigismember(&mask, SIGUSR2) && !sigismember(&mask, SIGTERM));
}

// spin holds values in the registers that a system call uses, and just below its stack pointer.
static void *spin(void *arg) {
	for (int seen = 0;; seen++, proofs++) {
		uint64_t r[10] = {0};
		__asm__ volatile("mov $1, %%eax; mov $2, %%edx; mov $3, %%esi; mov $4, %%edi; mov $5, %%r8d; mov $6, %%r9d; mov $7, %%r10d; mov $8, %%r11d\n"
			"mov $9, %%ecx; movq $10, -128(%%rsp); 1: cmp %[seen], %[turn]; je 1b\n"
			"mov %%rax, (%0); mov %%rdx, 8(%0); mov %%rsi, 16(%0); mov %%rdi, 24(%0); mov %%r8, 32(%0); mov %%r9, 40(%0)\n"
			"mov %%r10, 48(%0); mov %%r11, 56(%0); mov %%rcx, 64(%0); mov -128(%%rsp), %%rax; mov %%rax, 72(%0)"
			:: "b"(r), [seen] "r"(seen), [turn] "m"(turn) : "rax", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "memory", "cc");
		for (int i = 0; i < 10; i++) CHECK(r[i] == i + 1);
		check_mask();
	}
}

static void count(int sig) { handled++; }

// ring checks that no signal is lost or doubled.
static void *ring(void *arg) {
	for (long n = 1;; n++) {
		int seen = turn;
		CHECK(raise(SIGRTMIN) == 0 && handled == n);
		if (n % 16 == 0) CHECK(usleep(100) == 0);
		if (seen > *(int *)arg) check_mask(), ++*(int *)arg, proofs++;
	}
}

int main(void) {
	static int rung;
	sigset_t mask;
	sigemptyset(&mask), sigaddset(&mask, SIGUSR2);
	sigprocmask(SIG_SETMASK, &mask, 0);
	signal(SIGRTMIN, count);
	pthread_create(&(pthread_t){0}, 0, spin, 0);
	pthread_create(&(pthread_t){0}, 0, ring, &rung);
	pid_t self = getpid();
	for (char c; dprintf(1, "intact\n"), read(0, &c, 1) == 1;) {
		CHECK(getpid() == self);
		for (turn++; proofs < 2 * turn;) CHECK(usleep(100) == 0);
		check_mask();
		while (waitpid(-1, 0, __WALL) > 0) {} // A fork that lost its tracer must end.
	}
}
