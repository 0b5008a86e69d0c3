// Zombies keep their status and exit signal, and a process lives on after its first thread.
static pthread_t first;
static pid_t exited, killed, crashed, odd;

static pid_t zombie(int exit_signal, int sig) {
	pid_t pid = syscall(SYS_clone, exit_signal, 0, 0, 0, 0);
	if (!pid) {
		if (sig) kill(getpid(), sig);
		_exit(42);
	}
	CHECK(waitid(P_PID, pid, &(siginfo_t){0}, WEXITED | WNOWAIT | __WALL) == 0);
	return pid;
}

static void *survive(void *arg) {
	int status;
	pid_t pid = getpid();
	CHECK(pthread_join(first, 0) == 0);
	checkpoint();
	checkpoint();
	char state;
	FILE *f = fopen("/proc/self/stat", "r");
	CHECK(getpid() == pid && f && fscanf(f, "%*d %*s %c", &state) == 1 && state == 'Z');
	CHECK(waitpid(exited, &status, WNOHANG) == exited && WIFEXITED(status) && WEXITSTATUS(status) == 42);
	CHECK(waitpid(killed, &status, WNOHANG) == killed && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
	CHECK(waitpid(crashed, &status, WNOHANG) == crashed && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
	CHECK(waitpid(odd, &status, WNOHANG) == -1 && waitpid(odd, &status, WNOHANG | __WCLONE) == odd);
	exit(0);
}

int main(void) {
	exited = zombie(SIGCHLD, 0), killed = zombie(SIGCHLD, SIGKILL), crashed = zombie(SIGCHLD, SIGSEGV), odd = zombie(SIGWINCH, 0);
	first = pthread_self();
	pthread_t t;
	pthread_create(&t, 0, survive, 0);
	pthread_exit(0);
}
