// A parent cannot move a child that has executed a program to another group. The story says what else they do.
static char bytes[1 << 20];

static void child(char *story) {
	memset(bytes, 1, sizeof bytes);
	if (!strcmp(story, "sibling")) {
		while (!syscall(SYS_clone, CLONE_PARENT, 0, 0, 0, 0)) pause();
	} else if (!strstr(story, "confined") && !fork()) { // It leaves a fork that shares its pages, and is no longer its descendant.
		if (!strcmp(story, "daemon")) setsid();
		if (!strcmp(story, "own_network")) CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWNET));
		if (!strcmp(story, "own_pids")) CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID)); // No restore forks that one from the child.
		if (fork()) _exit(0);
		for (;;) pause();
	}
	wait(0);
	if (strstr(story, "own_")) while (!fork()) pause(); // It has pages to pass on itself.
	CHECK(write(1, bytes, 1) == 1);
	for (;;) pause();
}

static void *parent(void *story) {
	int ends[2];
	CHECK(!pipe(ends));
	pid_t pid = fork();
	if (!pid) dup2(ends[1], 1), execl("/proc/self/exe", "executed", story, "child", NULL);
	CHECK(read(ends[0], bytes, 1) == 1);
	for (int i = 0; i < 3; i++) {
		if (i) checkpoint();
		CHECK(i && strstr(story, "forgets") ? !setpgid(pid, pid) : setpgid(pid, pid) == -1 && errno == EACCES);
	}
	// The fork is this thread's child too in two of the stories.
	CHECK(!kill(pid, SIGKILL) && waitpid(pid, 0, __WNOTHREAD) == pid && !waitpid(-1, 0, WNOHANG | __WNOTHREAD) == (*(char *)story == 's'));
	return 0;
}

int main(int argc, char **argv) {
	if (argc > 2) child(argv[1]);
	if (strstr(argv[1], "confined_ids")) CHECK(!setresgid(1000, 0, 0));
	if (strstr(argv[1], "confined")) { // The parent is the first process of a sandbox.
		int status;
		CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID));
		if (fork()) return wait(&status) < 0 || status;
	}
	if (!strcmp(argv[1], "landlocked")) { // It may execute only what lies in its file system.
		const uint64_t execute = 1;
		int set = syscall(SYS_landlock_create_ruleset, &execute, 8, 0), root = open("/", O_PATH);
		CHECK(!syscall(SYS_landlock_add_rule, set, 1, (uint64_t[]){execute, root}, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
		CHECK(!syscall(SYS_landlock_restrict_self, set, 0) && !close(set) && !close(root));
	}
	if (!strcmp(argv[1], "subreaper")) CHECK(!prctl(PR_SET_CHILD_SUBREAPER, 1));
	if (strcmp(argv[1], "sibling")) return parent(argv[1]) != 0;
	pthread_t thread;
	CHECK(!pthread_create(&thread, 0, parent, argv[1]) && !pthread_join(thread, 0));
}
