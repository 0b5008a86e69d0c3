// Each story is a known issue: an ordinary state that is refused, a transfer that a cut shortens, a limit that is forgotten, or a remainder that is written.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ptrace.h>

static char bytes[1 << 20];

// allow_only_whole_writes fails every write of another length, as the rest of one would be.
static void allow_only_whole_writes(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_write, 0, 3),
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 32), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, sizeof bytes, 1, 0),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code}));
}

static void transfer(void) {
	int ends[2], status;
	CHECK(pipe(ends) == 0);
	if (!fork()) {
		allow_only_whole_writes();
		_exit(sizeof bytes != write(ends[1], bytes, sizeof bytes));
	}
	CHECK(close(ends[1]) == 0 && read(ends[0], bytes, 1) == 1);
	checkpoint();
	while (read(ends[0], bytes, sizeof bytes) > 0) {}
	CHECK(wait(&status) > 0 && status == 0);
}

static void sockets(void) {
	struct rlimit files = {10000, 10000};
	CHECK(setrlimit(RLIMIT_NOFILE, &files) == 0);
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	struct sockaddr at;
	CHECK(!listen(listener, 1) && !getsockname(listener, &at, &(socklen_t){sizeof at}));
	for (int i = 0; i < 4500; i++) CHECK(!connect(socket(AF_INET, SOCK_STREAM, 0), &at, sizeof at) && accept(listener, 0, 0) >= 0);
	dprintf(1, "ready\n");
	for (;;) pause();
}

// A limit that is set after a restore should count the time before it too.
static void limit(void) {
	int status;
	if (!fork()) {
		while (clock() < 1.5 * CLOCKS_PER_SEC) {}
		checkpoint();
		CHECK(setrlimit(RLIMIT_CPU, &(struct rlimit){2, 2}) == 0);
		while (clock() < 3 * CLOCKS_PER_SEC) {}
		_exit(0);
	}
	CHECK(wait(&status) > 0 && status == SIGKILL);
}

// A sleep that ends by itself should leave its remainder alone.
static void remainder_of_sleep(void) {
	int status;
	struct timespec t = {3};
	if (!fork()) _exit(nanosleep(&t, &t) || t.tv_sec != 3);
	sleep(1);
	checkpoint(), cut();
	CHECK(wait(&status) > 0 && status == 0);
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "filter")) return transfer(), 0;
	if (!strcmp(argv[1], "remainder")) return remainder_of_sleep(), 0;
	if (!strcmp(argv[1], "limit")) return limit(), 0;
	if (!strcmp(argv[1], "stranger")) { // It has no right to set its ids again.
		if (!fork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || setresuid(1, 2, 2) || raise(SIGUSR1));
		CHECK(wait(0) > 0);
	}
	if (!strcmp(argv[1], "sockets")) sockets();
	if (!strcmp(argv[1], "nested")) { // As under strace -f gdb.
		if (!fork()) {
			if (!fork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) || raise(SIGUSR1));
			_exit(wait(0) < 0 || ptrace(PTRACE_TRACEME, 0, 0, 0) || raise(SIGUSR1));
		}
		CHECK(wait(0) > 0);
	}
	cut();
}
