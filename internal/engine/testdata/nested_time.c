// A restored process has a child that it does not reap. It then forks one that has its id in a new pid namespace, and so finds its table.
int main(void) {
	int status;
	if (!fork())
		for (;;) pause();
	while (clock() < 300000) {}
	checkpoint();
	CHECK(clock() >= 300000 && !getrusage(RUSAGE_CHILDREN, &(struct rusage){0}));
	pid_t own = getpid(), child;
	CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID));
	if ((child = fork())) _exit(waitpid(child, &status, 0) != child || status != 0);
	while (getpid() != own && (child = fork())) {
		CHECK(waitpid(child, &status, 0) == child && status == 0);
		if (child == own) return 0;
	}
	if (getpid() != own) return 0;
	checkpoint();
	CHECK(clock() < 300000);
}
