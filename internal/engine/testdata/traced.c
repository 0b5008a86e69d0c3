// A traced process is saved in each kind of stop, and while it runs or sleeps. Its tracer sees nothing of that.
// With the argument "user" it becomes another user, and so undumpable. With "mixed" one process does only the first, and one the second.
// With "effective", "sudo" and "files" its real, effective and saved ids differ.
#include <sys/fsuid.h>
#include <sys/ptrace.h>
#include <sys/user.h>

static int ends[2];
static const char *kind = "";

// who describes the caller's credentials, and what a change of them would reset.
static void who(char text[static 4096]) {
	char line[256];
	int signal;
	FILE *f = fopen("/proc/self/status", "r");
	CHECK(f && prctl(PR_GET_PDEATHSIG, &signal) == 0);
	sprintf(text, "%d %d\n", prctl(PR_GET_DUMPABLE) == 1, signal);
	while (fgets(line, sizeof line, f))
		if (strstr(line, "Uid:") || strstr(line, "Gid:") || !strncmp(line, "Cap", 3)) strcat(text, line);
	fclose(f);
}

static void stay(const char *before) {
	char now[4096];
	who(now);
	CHECK(!strcmp(now, before));
}

static void estrange(int seize) {
	int mixed = !strcmp(kind, "mixed");
	if (!strcmp(kind, "effective")) CHECK(setegid(8) == 0 && seteuid(9) == 0);
	else if (!strcmp(kind, "sudo")) CHECK(!setresgid(8, 7, 6) && !setresuid(9, 0, seize ? 0 : 5) && !prctl(PR_SET_DUMPABLE, seize));
	else if (!strcmp(kind, "files")) CHECK(!setresuid(0, 0, 9) && setfsuid(4) == 0 && setfsgid(3) == 0);
	else if (mixed ? seize : *kind) CHECK(setgid(8) == 0 && setuid(9) == 0);
	if (mixed) CHECK(prctl(PR_SET_DUMPABLE, seize) == 0);
	CHECK(prctl(PR_SET_PDEATHSIG, SIGWINCH) == 0);
}

static int next(pid_t child) {
	int status;
	CHECK(waitpid(child, &status, __WALL) == child && WIFSTOPPED(status));
	return status >> 8;
}

static struct user_regs_struct regs(pid_t child) {
	struct user_regs_struct r;
	CHECK(ptrace(PTRACE_GETREGS, child, 0, &r) == 0);
	return r;
}

static void quiet(pid_t child) {
	usleep(20000);
	checkpoint();
	CHECK(waitpid(child, 0, WNOHANG | __WALL) == 0);
}

static void follow(int seize) {
	const int call = SIGTRAP | 0x80;
	volatile char *go = mmap(0, 3, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	char c, before[4096];
	pid_t child = fork();
	if (!child) {
		for (go[1] = *kind != 0; go[1];) {}
		estrange(seize);
		who(before);
		for (go[1] = go[2] = 1; !*go;) {}
		CHECK(syscall(SYS_read, ends[0], &c, 1) == 1);
		__asm__ volatile("int3");
		CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 1500) == 0);
		stay(before);
		_exit(c);
	}
	while (!go[1]) usleep(1000);
	CHECK(!ptrace(seize ? PTRACE_SEIZE : PTRACE_ATTACH, child, 0, 0));
	if (*kind) {
		CHECK(seize || (next(child) == SIGSTOP && !ptrace(PTRACE_CONT, child, 0, 0)));
		for (go[1] = 0; !go[2];) usleep(1000);
		CHECK(seize || !syscall(SYS_tkill, child, SIGSTOP));
	}
	CHECK(!seize || !ptrace(PTRACE_INTERRUPT, child, 0, 0));
	usleep(20000);
	checkpoint(); // In a stop that the tracer has yet to hear of.
	CHECK(next(child) == (seize ? SIGTRAP | PTRACE_EVENT_STOP << 8 : SIGSTOP));
	CHECK(ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACESYSGOOD) == 0 && ptrace(PTRACE_SYSCALL, child, 0, 0) == 0);
	quiet(child); // It computes.
	*go = 1;
	CHECK(next(child) == call && regs(child).orig_rax == SYS_read);
	quiet(child); // At the start of a call.
	CHECK(regs(child).rax == -ENOSYS && ptrace(PTRACE_SYSCALL, child, 0, 0) == 0);
	quiet(child); // Asleep in it.
	CHECK(write(ends[1], "\7", 1) == 1 && next(child) == call && regs(child).rax == 1);
	quiet(child); // At its end.
	CHECK(ptrace(PTRACE_SYSCALL, child, 0, 0) == 0 && next(child) == SIGTRAP);
	quiet(child); // At a breakpoint.
	siginfo_t info;
	CHECK(ptrace(PTRACE_GETSIGINFO, child, 0, &info) == 0 && info.si_code == SI_KERNEL);
	CHECK(ptrace(PTRACE_SINGLESTEP, child, 0, 0) == 0 && next(child) == SIGTRAP);
	quiet(child); // After a step.
	CHECK(ptrace(PTRACE_CONT, child, 0, 0) == 0);
	usleep(20000);
	checkpoint(); // In a call that any stop would end.
	int status;
	CHECK(waitpid(child, &status, 0) == child && status == 7 << 8);
}

int main(int argc, char **argv) {
	char before[4096];
	if (argc > 1) kind = argv[1];
	CHECK(pipe(ends) == 0 && prctl(PR_SET_PDEATHSIG, SIGWINCH) == 0);
	who(before);
	follow(0);
	follow(1);
	stay(before);
}
