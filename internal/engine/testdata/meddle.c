// Changes a sleeping child in ways that do not wake it, with a cut before each. After the last line of input the child checks them all.
#include <sys/file.h>
#include <sys/uio.h>

static volatile long variable = 1;

int main(void) {
	int go[2], file = open("/app/before", O_RDWR | O_CREAT, 0600), status;
	CHECK(pipe(go) == 0 && ftruncate(file, 8192) == 0 && mkdir("/app/here", 0700) == 0 && chdir("/app/here") == 0);
	volatile char *text = mmap(0, 8192, PROT_READ, MAP_PRIVATE, file, 0), *large = malloc(8 << 20);
	char path[4096], c;
	memset((char *)large, 1, 8 << 20); // So that its writes are tracked.
	sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, 0);
	pid_t child = fork();
	if (!child) {
		struct rlimit files;
		CHECK(close(file) == 0 && text[0] == 0 && read(go[0], &c, 1) == 1);
		CHECK(variable == 2 && large[4 << 20] == 2 && text[0] == 2 && text[4096] == 0);
		CHECK(getrlimit(RLIMIT_NOFILE, &files) == 0 && files.rlim_cur == 99 && getpriority(PRIO_PROCESS, 0) == 7 && getpgrp() == getpid());
		CHECK(sigpending(&set) == 0 && sigismember(&set, SIGUSR1) && !strcmp(getcwd(path, sizeof path), "/app/there"));
		CHECK(read(open("/proc/self/maps", O_RDONLY), path, sizeof path - 1) > 0 && strstr(path, "/app/after"));
		CHECK(flock(open("/app/after", O_RDONLY), LOCK_EX | LOCK_NB) == -1 && errno == EWOULDBLOCK);
		_exit(0);
	}
	sprintf(path, "/proc/%d/mem", child);
#define STEP(...) dprintf(1, "next\n"); CHECK(read(0, &c, 1) == 1); CHECK(__VA_ARGS__)
	STEP(1);
	STEP(process_vm_writev(child, &(struct iovec){"\2", 1}, 1, &(struct iovec){(void *)&variable, 1}, 1, 0) == 1);
	STEP(process_vm_writev(child, &(struct iovec){"\2", 1}, 1, &(struct iovec){(void *)large + (4 << 20), 1}, 1, 0) == 1);
	STEP(pwrite(status = open(path, O_WRONLY), "\2", 1, (long)text) == 1 && close(status) == 0);
	STEP(prlimit(child, RLIMIT_NOFILE, &(struct rlimit){99, 99}, 0) == 0);
	STEP(setpriority(PRIO_PROCESS, child, 7) == 0);
	STEP(setpgid(child, child) == 0);
	STEP(rename("/app/here", "/app/there") == 0 && rename("/app/before", "/app/after") == 0);
	STEP(flock(file, LOCK_EX) == 0 && close(file) == 0 && munmap((void *)text, 8192) == 0);
	STEP(kill(child, SIGUSR1) == 0);
	STEP(write(go[1], "", 1) == 1 && waitpid(child, &status, 0) == child && status == 0);
}
