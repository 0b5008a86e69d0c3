// A child's first thread dumps core, beside an idle one, as soon as the file "go" has a byte.
static void *idle(void *unused) {
	for (;;) pause();
}

int main(void) {
	int status, go = open("go", O_RDWR | O_CREAT, 0666);
	if (fork()) return wait(&status) < 0 || WTERMSIG(status) != SIGABRT;
	pthread_t thread;
	struct stat st;
	struct rlimit limit;
	CHECK(!getrlimit(RLIMIT_CORE, &limit) && !setrlimit(RLIMIT_CORE, &(struct rlimit){limit.rlim_max, limit.rlim_max}));
	CHECK(!pthread_create(&thread, NULL, idle, NULL) && dprintf(1, "ready\n") > 0);
	while (!fstat(go, &st) && !st.st_size) {}
	abort();
}
