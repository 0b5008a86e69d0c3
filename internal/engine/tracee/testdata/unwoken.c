// The first thread waits for the children of its group. After a line of input, another moves a zombie there, which wakes nobody.
#include <pthread.h>

static pid_t zombie;

static void *regroup(void *unused __attribute__((unused))) {
	char line;
	dprintf(1, "running\n");
	CHECK(read(0, &line, 1) == 1 && setpgid(zombie, getpgrp()) == 0);
	dprintf(1, "moved\n");
	for (;;) pause();
}

int main(void) {
	siginfo_t info;
	pthread_t thread;
	CHECK(getpgrp() == getpid() || setpgid(0, 0) == 0);
	pid_t lasting = fork();
	if (!lasting) for (;;) pause();
	if (!(zombie = fork())) _exit(setpgid(0, 0));
	CHECK(waitid(P_PID, zombie, &info, WEXITED | WNOWAIT) == 0 && pthread_create(&thread, 0, regroup, 0) == 0);
	CHECK(waitpid(0, 0, 0) == zombie);
	kill(lasting, SIGKILL);
}
