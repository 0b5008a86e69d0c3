// For each line of input, a child reads from the disk and ends, and is not reaped.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static _Alignas(4096) char block[4096];

static void say(const char *word) { dprintf(1, "%s\n", word); }

// It begins once all have closed the pipe's other end.
static pid_t reader(int file, int gate[2]) {
	pid_t pid = fork();
	if (pid) return pid;
	close(gate[1]);
	_exit(read(gate[0], block, 1) != 0 || pread(file, block, sizeof block, 0) != sizeof block);
}

static void finish(pid_t pid) {
	siginfo_t info;
	waitid(P_PID, pid, &info, WEXITED | WNOWAIT);
	say("read");
}

int main(void) {
	int file = open("/tmp/file", O_CREAT | O_RDWR | O_DIRECT, 0600), gate[2];
	if (write(file, block, sizeof block) != sizeof block || pipe(gate)) return 1;
	// A first child brings in the code that the others run.
	if (!fork()) _exit(pread(file, block, sizeof block, 0) < 0);
	wait(NULL);
	pid_t older = reader(file, gate);
	say("ready");
	getchar();
	close(gate[1]);
	finish(older);
	getchar();
	finish(reader(file, gate));
	getchar();
	signal(SIGCHLD, SIG_IGN);
	finish(reader(file, gate));
	getchar();
}
