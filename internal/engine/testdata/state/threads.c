// Threads keep their ids, names, masks, stacks for signals, robust mutexes and own directories.
enum { N = 40 };
static pthread_barrier_t gate;
static pthread_mutex_t robust;

static void *run(void *arg) {
	long n = (long)arg;
	pid_t tid = gettid();
	char name[16], got[16], dir[64];
	sigset_t mask;
	stack_t stack = {.ss_sp = malloc(65536), .ss_size = 65536}, stack2;
	snprintf(name, sizeof name, "t\xff) %ld\n", n);
	sigemptyset(&mask);
	sigaddset(&mask, SIGRTMIN + n % 20);
	CHECK(prctl(PR_SET_NAME, name) == 0 && pthread_sigmask(SIG_SETMASK, &mask, 0) == 0 && sigaltstack(&stack, 0) == 0);
	CHECK(setpriority(PRIO_PROCESS, tid, n % 19 + 1) == 0);
	if (n == 3) CHECK(unshare(CLONE_FS) == 0 && chdir("/tmp") == 0);
	if (n == 4) CHECK(pthread_mutex_lock(&robust) == 0);
	pthread_barrier_wait(&gate);
	pthread_barrier_wait(&gate);
	CHECK(gettid() == tid && prctl(PR_GET_NAME, got) == 0 && strcmp(name, got) == 0);
	CHECK(pthread_sigmask(SIG_SETMASK, 0, &mask) == 0);
	for (int i = 0; i < 20; i++) CHECK(sigismember(&mask, SIGRTMIN + i) == (i == n % 20));
	CHECK(sigaltstack(0, &stack2) == 0 && stack2.ss_sp == stack.ss_sp && stack2.ss_size == 65536);
	CHECK(getpriority(PRIO_PROCESS, tid) == n % 19 + 1);
	CHECK(strcmp(getcwd(dir, sizeof dir), n == 3 ? "/tmp" : "/usr") == 0);
	return 0;
}

int main(void) {
	pthread_t t[N];
	pthread_mutexattr_t attr;
	pthread_mutexattr_init(&attr);
	pthread_mutexattr_setrobust(&attr, PTHREAD_MUTEX_ROBUST);
	pthread_mutex_init(&robust, &attr);
	pthread_barrier_init(&gate, 0, N + 1);
	for (long i = 0; i < N; i++) CHECK(pthread_create(&t[i], 0, run, (void *)i) == 0);
	pthread_barrier_wait(&gate);
	checkpoint();
	CHECK(chdir("/usr") == 0);
	pthread_barrier_wait(&gate);
	for (int i = 0; i < N; i++) CHECK(pthread_join(t[i], 0) == 0);
	CHECK(pthread_mutex_lock(&robust) == EOWNERDEAD);
}
