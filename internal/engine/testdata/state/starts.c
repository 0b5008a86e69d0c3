// Processes keep their start times, zombies too, and the rest of their stat files stays live.
static char *field(int fd, int number) {
	static char line[2048];
	ssize_t n = pread(fd, line, sizeof line - 1, 0);
	CHECK(n > 0 && line[n - 1] == '\n');
	line[n] = 0;
	char *at = strtok(strrchr(line, ')') + 2, " ");
	while (number-- > 3) at = strtok(0, " ");
	return at;
}

static int stat_of(pid_t pid) {
	char path[64];
	sprintf(path, "/proc/%d/stat", pid);
	return open(path, O_RDONLY);
}

static long long started(pid_t pid) {
	int fd = stat_of(pid);
	long long ticks = atoll(field(fd, 22));
	close(fd);
	return ticks;
}

int main(void) {
	pid_t pids[3] = {getpid()};
	usleep(30000);
	if (!(pids[1] = fork())) for (;;) pause();
	usleep(30000);
	if (!(pids[2] = fork())) _exit(0);
	long long before[] = {started(pids[0]), started(pids[1]), started(pids[2])};
	int kept = stat_of(pids[1]);
	for (int round = 0; round < 3; round++) {
		checkpoint();
		for (int i = 0; i < 3; i++) CHECK(started(pids[i]) == before[i]);
		CHECK(atoll(field(kept, 22)) == before[1] && atoi(field(kept, 4)) == getpid());
	}
	CHECK(kill(pids[1], SIGKILL) == 0 && waitid(P_PID, pids[1], 0, WEXITED | WNOWAIT) == 0 && *field(kept, 3) == 'Z');
	CHECK(waitpid(pids[1], 0, 0) == pids[1] && stat_of(pids[1]) == -1);
	checkpoint();
	CHECK(pread(kept, &(char){0}, 1, 0) == -1 && errno == ESRCH);
}
