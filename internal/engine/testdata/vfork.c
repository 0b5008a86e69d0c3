// A spawn whose child waits before its exec is saved as it waits, by a process of one thread or of several.
#include <spawn.h>

static volatile sig_atomic_t handled;
static void handle(int sig, siginfo_t *info, void *context) { handled = info->si_pid; }
static void *idle(void *arg) { for (;;) pause(); }

static pid_t start(const char *fifo, int threads) {
	CHECK(mkfifo(fifo, 0600) == 0);
	pid_t parent = fork(), child;
	if (parent) return parent;
	sigset_t mask;
	sigfillset(&mask), sigprocmask(SIG_BLOCK, &mask, 0);
	while (--threads) pthread_create(&(pthread_t){0}, 0, idle, 0);
	sigemptyset(&mask), sigaddset(&mask, SIGHUP), sigprocmask(SIG_SETMASK, &mask, 0);
	sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = handle, .sa_flags = SA_SIGINFO}, 0);
	CHECK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 77}) == 0);
	posix_spawn_file_actions_t actions;
	posix_spawn_file_actions_init(&actions), posix_spawn_file_actions_addopen(&actions, 0, fifo, O_RDONLY, 0);
	CHECK(posix_spawnp(&child, "grep", &actions, 0, (char *[]){"grep", "-q", "through", 0}, environ) == 0);
	CHECK(access("opened", F_OK) == 0 && handled == getppid());
	int status;
	struct rlimit limit;
	CHECK(waitpid(child, &status, 0) == child && status == 0 && getrlimit(RLIMIT_CORE, &limit) == 0 && limit.rlim_max == 77);
	CHECK(sigprocmask(0, 0, &mask) == 0 && sigismember(&mask, SIGHUP) && !sigismember(&mask, SIGUSR1));
	_exit(0);
}

// A child may also be stopped before its exec, with its parent, or only be slow.
static void dawdle(int stopped) {
	static volatile int *step;
	step = mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int status;
	pid_t parent = fork();
	if (!parent) {
		setpgid(0, 0);
		if (!vfork()) {
			for (*step = 1; *step != 2;) {}
			_exit(5);
		}
		_exit(wait(&status) > 0 ? status >> 8 : 1);
	}
	while (*step != 1) usleep(1000);
	CHECK(!stopped || kill(-parent, SIGSTOP) == 0);
	checkpoint();
	checkpoint();
	*step = 2;
	CHECK(kill(-parent, SIGCONT) == 0 && waitpid(parent, &status, 0) == parent && status == 5 << 8);
}

int main(void) {
	dawdle(0);
	dawdle(1);
	const char *fifos[] = {"one", "several"};
	pid_t parents[] = {start(fifos[0], 1), start(fifos[1], 3)};
	for (int i = 0; i < 2; i++) {
		char path[64], children = 0;
		sprintf(path, "/proc/%d/task/%d/children", parents[i], parents[i]);
		for (int fd; !children; close(fd), usleep(1000)) CHECK(read(fd = open(path, O_RDONLY), &children, 1) >= 0);
		CHECK(kill(parents[i], SIGUSR1) == 0);
	}
	checkpoint();
	checkpoint();
	CHECK(creat("opened", 0600) >= 0);
	for (int i = 0, status; i < 2; i++) {
		int fd = open(fifos[i], O_WRONLY);
		CHECK(write(fd, "through\n", 8) == 8 && close(fd) == 0 && waitpid(parents[i], &status, 0) == parents[i] && status == 0);
	}
}
