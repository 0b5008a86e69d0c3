// A program for gdb to follow through a fork, a vfork and an exec.
static void forked(void) {}

static void spawned(int status) {}

int main(void) {
	int status;
	pid_t child = fork();
	if (!child) forked(), _exit(3);
	CHECK(wait(&status) == child && status == 3 << 8);
	spawned(system("exit 3"));
	execl("/bin/sh", "sh", "-c", "exit 7", NULL);
}
