// A parent cannot move a child that has executed a program to another group. The story says what else they do.
static char bytes[1 << 20];

static void child(char *story) {
	memset(bytes, 1, sizeof bytes);
	if (fork()) {
		CHECK(wait(0) > 0);
	} else { // It leaves a fork that shares its pages, and is no longer its descendant.
		if (!strcmp(story, "daemon")) setsid();
		if (fork()) _exit(0);
		for (;;) pause();
	}
	CHECK(write(1, bytes, 1) == 1);
	for (;;) pause();
}

int main(int argc, char **argv) {
	int ends[2];
	if (argc > 2) child(argv[1]);
	if (!strcmp(argv[1], "confined")) { // The parent is the first process of a sandbox.
		int status;
		CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID));
		if (fork()) return wait(&status) < 0 || status;
	}
	CHECK(!pipe(ends));
	pid_t pid = fork();
	if (!pid) dup2(ends[1], 1), execl("/proc/self/exe", "executed", argv[1], "child", NULL);
	CHECK(read(ends[0], bytes, 1) == 1);
	for (int i = 0; i < 3; i++) {
		if (i) checkpoint();
		CHECK(setpgid(pid, pid) == -1 && errno == EACCES);
	}
}
