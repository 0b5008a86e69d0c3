// A traced process with a seccomp filter is saved in each kind of stop. The filter kills it for
// any call that it does not make itself, and the tracer hears of each of the others once.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ptrace.h>
#include <sys/user.h>

#define ON(nr, action) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, nr, 0, 1), BPF_STMT(BPF_RET | BPF_K, action)

enum { call = SIGTRAP | 0x80, asked = SIGTRAP | PTRACE_EVENT_SECCOMP << 8 };
static pid_t child;
static int in[2], out[2];
static char bytes[1 << 18];

static void program(volatile char *go) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ON(SYS_read, SECCOMP_RET_TRACE | 7), ON(SYS_write, SECCOMP_RET_TRACE),
		ON(SYS_getuid, SECCOMP_RET_ALLOW), ON(SYS_exit_group, SECCOMP_RET_ALLOW), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
	};
	char c;
	int uid = getuid();
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code}));
	for (go[1] = 1; !*go;) {}
	if (syscall(SYS_read, in[0], &c, 1) != 1 || syscall(SYS_getuid) != uid || syscall(SYS_read, in[0], &c, 1) != 1) _exit(2);
	if (syscall(SYS_read, in[0], &c, 1) != 42 || syscall(SYS_read, in[0], &c, 1) != uid) _exit(3);
	_exit(syscall(SYS_write, out[1], bytes, sizeof bytes) == sizeof bytes ? c : 4);
}

static int next(int request) {
	int status;
	CHECK(!request || !ptrace(request, child, 0, 0));
	CHECK(waitpid(child, &status, __WALL) == child && WIFSTOPPED(status));
	return status >> 8;
}

static struct user_regs_struct regs(void) {
	struct user_regs_struct r;
	CHECK(ptrace(PTRACE_GETREGS, child, 0, &r) == 0);
	return r;
}

static void change(long nr, long result) {
	struct user_regs_struct r = regs();
	r.orig_rax = nr, r.rax = result;
	CHECK(ptrace(PTRACE_SETREGS, child, 0, &r) == 0);
}

static void quiet(void) {
	checkpoint();
	CHECK(waitpid(child, 0, WNOHANG | __WALL) == 0);
}

// sleeps lets it go on, and returns once it is asleep.
static void sleeps(int request) {
	char path[32], text[256];
	sprintf(path, "/proc/%d/status", child);
	CHECK(ptrace(request, child, 0, 0) == 0);
	for (*text = 0; !strstr(text, "(sleeping)"); usleep(1000)) {
		int fd = open(path, O_RDONLY);
		CHECK(read(fd, memset(text, 0, sizeof text), sizeof text - 1) > 0 && close(fd) == 0);
	}
}

int main(int argc, char **argv) {
	volatile char *go = mmap(0, 2, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	unsigned long message;
	CHECK(!pipe(in) && !pipe(out));
	if (!(child = fork())) program(go);
	while (!go[1]) usleep(1000);
	CHECK(!strcmp(argv[1], "seize") ? !ptrace(PTRACE_SEIZE, child, 0, 0) && !ptrace(PTRACE_INTERRUPT, child, 0, 0) : !ptrace(PTRACE_ATTACH, child, 0, 0));
	next(0);
	CHECK(!ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACESECCOMP) && !ptrace(PTRACE_CONT, child, 0, 0));
	quiet(); // It computes.
	*go = 1;
	CHECK(waitid(P_PID, child, &(siginfo_t){0}, WSTOPPED | WNOWAIT) == 0);
	checkpoint(); // The filter has asked, and the tracer has yet to hear of it.
	CHECK(next(0) == asked && regs().orig_rax == SYS_read);
	quiet(); // It has heard.
	CHECK(!ptrace(PTRACE_GETEVENTMSG, child, 0, &message) && message == 7);
	sleeps(PTRACE_SYSCALL);
	quiet(); // Asleep in a call whose end the tracer waits for.
	CHECK(write(in[1], "\5", 1) == 1 && next(0) == call && regs().rax == 1);
	quiet(); // At that end.
	CHECK(next(PTRACE_SYSCALL) == call && regs().orig_rax == SYS_getuid);
	quiet(); // At the start of a call, before the filter.
	CHECK(next(PTRACE_CONT) == asked);
	sleeps(PTRACE_CONT);
	quiet(); // Asleep in a call that the tracer has let pass.
	CHECK(write(in[1], "\7", 1) == 1 && next(0) == asked);
	change(-1, 42);
	quiet(); // The tracer has cancelled the call.
	CHECK(next(PTRACE_CONT) == asked);
	change(SYS_getuid, -ENOSYS);
	quiet(); // It has changed the call.
	CHECK(next(PTRACE_CONT) == asked && regs().orig_rax == SYS_write);
	sleeps(PTRACE_CONT);
	quiet(); // In the middle of a transfer.
	CHECK(close(out[1]) == 0);
	while (read(out[0], bytes, sizeof bytes) > 0) {}
	int status;
	CHECK(waitpid(child, &status, 0) == child && status == 7 << 8);
}
