// Stopped processes stay stopped, and a parent hears of each stop and continuation once.
static atomic_long *beats;

static void *beat(void *counter) { for (;;) atomic_fetch_add((atomic_long *)counter, 1), usleep(500); }

static pid_t job(int n, int sig) {
	pid_t pid = fork();
	if (!pid) {
		pthread_t t;
		setpgid(0, 0);
		pthread_create(&t, 0, beat, beats + n);
		for (;;) pause();
	}
	while (!beats[n]) usleep(500);
	CHECK(kill(pid, sig) == 0 && waitid(P_PID, pid, &(siginfo_t){0}, WSTOPPED | WNOWAIT) == 0);
	return pid;
}

int main(void) {
	int status, any = WNOHANG | WUNTRACED | WCONTINUED;
	beats = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	pid_t seen = job(0, SIGSTOP), unseen = job(1, SIGTSTP), continued = job(2, SIGSTOP);
	CHECK(waitpid(seen, &status, any) == seen && kill(continued, SIGCONT) == 0);
	long before[2] = {beats[0], beats[1]};
	checkpoint();
	cut();
	for (long n = beats[2]; beats[2] < n + 10;) usleep(500);
	CHECK(beats[0] == before[0] && beats[1] == before[1]);
	CHECK(waitpid(seen, &status, any) == 0);
	CHECK(waitpid(unseen, &status, any) == unseen && WIFSTOPPED(status) && WSTOPSIG(status) == SIGTSTP);
	CHECK(waitpid(continued, &status, any) == continued && WIFCONTINUED(status));
	CHECK(kill(seen, SIGCONT) == 0 && kill(unseen, SIGCONT) == 0);
	while (beats[0] == before[0] || beats[1] == before[1]) usleep(500);
}
