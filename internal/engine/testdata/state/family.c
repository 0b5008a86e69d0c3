// Parents, sessions and groups survive, also where leaders have died and children were adopted.
static struct { pid_t pid, parent, session, group; } *kin;
static atomic_int *count;

static void enlist(void) {
	kin[(*count)++].pid = getpid();
	for (;;) pause();
}

static void reap(pid_t pid) { CHECK(waitpid(pid, 0, 0) == pid); }

static pid_t parent_of(pid_t pid) {
	char path[32];
	int parent;
	sprintf(path, "/proc/%d/stat", pid);
	FILE *f = fopen(path, "r");
	CHECK(f && fscanf(f, "%*d %*s %*c %d", &parent) == 1 && fclose(f) == 0);
	return parent;
}

int main(void) {
	count = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	kin = (void *)(count + 1);
	pid_t pid;
	if (!(pid = fork())) { // A daemon, whose session has no leader.
		setsid();
		if (!fork()) enlist();
		_exit(0);
	}
	reap(pid);
	if (!(pid = fork())) { // A group with no leader, adopted by init.
		setpgid(0, 0);
		if (!fork()) enlist();
		_exit(0);
	}
	reap(pid);
	if (!fork()) { // A leader with a child in its old session.
		if (!fork()) enlist();
		setsid();
		if (!fork()) { setpgid(0, 0); enlist(); }
		enlist();
	}
	if (!fork()) { // A subreaper with a child from another session.
		prctl(PR_SET_CHILD_SUBREAPER, 1);
		if (!(pid = fork())) {
			setsid();
			if (!fork()) enlist();
			_exit(0);
		}
		reap(pid);
		enlist();
	}
	for (int i = 0; i < 7; i++)
		while (!*(volatile pid_t *)&kin[i].pid) usleep(1000); // A child takes its place before it fills it.
	for (int i = 0; i < 7; i++) kin[i].parent = parent_of(kin[i].pid), kin[i].session = getsid(kin[i].pid), kin[i].group = getpgid(kin[i].pid);
	CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
	if (!(pid = fork())) _exit(0);
	reap(pid);

	checkpoint();

	for (int i = 0; i < 7; i++) CHECK(kin[i].parent == parent_of(kin[i].pid) && kin[i].session == getsid(kin[i].pid) && kin[i].group == getpgid(kin[i].pid));
	int subreaper;
	CHECK(prctl(PR_GET_CHILD_SUBREAPER, &subreaper) == 0 && subreaper);
	CHECK(waitpid(-1, 0, WNOHANG | __WALL) == 0);
	pid_t next = fork();
	if (!next) _exit(0);
	CHECK(next > pid); // Pids that were used do not come round again.
}
