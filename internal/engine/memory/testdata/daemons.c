// daemons FLAGS MIB has a child execute it and fill that much memory. For each line, the child leaves an orphaned fork in those
// new namespaces. At the line ".", the parent checks that it cannot move the child to another group.
static void child(int flags, size_t size) {
	static uint64_t *volatile words;
	words = malloc(size);
	for (size_t i = 0; i < size / 8; i++) words[i] = i;
	for (char c; read(0, &c, 1) == 1 && c != '.'; dprintf(1, "ready\n")) {
		int status;
		if (!fork()) {
			CHECK(!unshare(flags));
			if (fork()) _exit(0);
			for (close_range(0, 2, 0);;) pause();
		}
		CHECK(wait(&status) > 0 && !status);
	}
	raise(SIGSTOP);
}

int main(int argc, char **argv) {
	if (argc > 3) child(atoi(argv[1]), atol(argv[2]) << 20);
	pid_t pid = fork();
	if (!pid) execl("/proc/self/exe", "daemons", argv[1], argv[2], "child", NULL);
	CHECK(waitpid(pid, 0, WUNTRACED) == pid);
	int refused = setpgid(pid, pid) == -1 && errno == EACCES;
	CHECK(!kill(pid, SIGKILL) && refused);
}
