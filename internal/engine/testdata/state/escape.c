// A handler that restarts calls still gets a program out of a long write that cuts have interrupted.
static void ignore(int sig) {}

int main(void) {
	static char plenty[1 << 20];
	int ends[2], queued = 0, status;
	CHECK(pipe(ends) == 0 && sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, 0) == 0);
	pid_t writer = fork();
	if (!writer) _exit(write(ends[1], plenty, sizeof plenty) != fcntl(ends[1], F_GETPIPE_SZ));
	while (!queued) CHECK(ioctl(ends[0], FIONREAD, &queued) == 0);
	checkpoint();
	usleep(50000);
	CHECK(kill(writer, SIGUSR1) == 0 && waitpid(writer, &status, 0) == writer && status == 0);
}
