// A parent can still move a fork to another group, and not a child that has executed a program.
static int child(int executes) {
	int ready[2];
	char c;
	CHECK(pipe(ready) == 0);
	int pid = fork();
	if (!pid && executes) dup2(ready[1], 1), execl("/bin/sh", "sh", "-c", "sleep 999 & echo; wait", NULL);
	if (!pid) write(ready[1], "", 1), pause();
	CHECK(read(ready[0], &c, 1) == 1);
	return pid;
}

int main(void) {
	int forked = child(0), executed = child(1);
	for (int i = 0; i < 2; i++) {
		checkpoint();
		CHECK(setpgid(executed, executed) == -1 && errno == EACCES && setpgid(forked, forked) == 0);
	}
}
