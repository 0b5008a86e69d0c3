// A debugger holds a thread at the event that argv[1] names, through a move. argv[2] says whether it attaches or seizes.
#include <spawn.h>
#include <sys/ptrace.h>
#include <sys/user.h>

enum { CALL = SIGTRAP | 0x80 };
static const char *story;
static int go[2];
static volatile pid_t *made;

static int is(const char *name) { return !strcmp(story, name); }

static int next(pid_t tid) {
	int status;
	CHECK(waitpid(tid, &status, __WALL) == tid);
	return status >> 8;
}

static int resume(int how, pid_t tid) {
	CHECK(!ptrace(how, tid, 0, 0));
	return next(tid);
}

static struct user_regs_struct regs(pid_t tid) {
	struct user_regs_struct r;
	CHECK(!ptrace(PTRACE_GETREGS, tid, 0, &r));
	return r;
}

static pid_t message(pid_t tid) {
	unsigned long m;
	CHECK(!ptrace(PTRACE_GETEVENTMSG, tid, 0, &m));
	return m;
}

static void *note_id(void *unused) { return (void *)(long)(*made = gettid()); }

static int program(void) {
	char c;
	int status;
	pthread_t thread;
	CHECK(read(go[0], &c, 1) == 1);
	if (is("exec") || is("late_message")) execl("/bin/sh", "sh", "-c", "exit 7", NULL);
	if (is("exit")) return 7;
	if (is("clone")) return pthread_create(&thread, NULL, note_id, NULL) || pthread_join(thread, NULL) ? 1 : 7;
	pid_t child = is("fork") ? fork() : vfork();
	if (!child) note_id(NULL), _exit(3);
	return child == *made && wait(&status) == child && status == 3 << 8 ? 7 : 1;
}

int main(int argc, char **argv) {
	const long options = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_TRACEVFORKDONE;
	story = argv[1], made = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	CHECK(!pipe(go));
	pid_t traced = fork(), child = 0;
	if (!traced) _exit(program());
	CHECK(strcmp(argv[2], "seize") ? !ptrace(PTRACE_ATTACH, traced, 0, 0) : !ptrace(PTRACE_SEIZE, traced, 0, 0) && !ptrace(PTRACE_INTERRUPT, traced, 0, 0));
	next(traced);
	CHECK(!ptrace(PTRACE_SETOPTIONS, traced, 0, options | (is("exit") ? PTRACE_O_TRACEEXIT : 0)) && write(go[1], "", 1) == 1);
	int stop = resume(PTRACE_CONT, traced), waits = is("vfork") || is("vfork_stop_waits") || is("vfork_waits");
	if (stop >> 8 != PTRACE_EVENT_EXEC && !is("exit")) next(child = message(traced));
	if (is("vfork_over") || is("vfork_done")) CHECK(resume(PTRACE_CONT, child) == 3);
	if (is("vfork_done")) CHECK((stop = resume(PTRACE_CONT, traced)) >> 8 == PTRACE_EVENT_VFORK_DONE);
	struct user_regs_struct before = regs(traced);
	if (is("vfork_waits")) CHECK(!ptrace(PTRACE_CONT, traced, 0, 0));
	if (is("vfork_stop_waits")) CHECK(!syscall(SYS_tkill, traced, SIGSTOP));

	checkpoint();
	checkpoint();
	siginfo_t info;
	CHECK(waitpid(-1, NULL, WNOHANG | __WALL) == 0);
	if (is("late_message")) CHECK(message(traced) == traced);
	if (!is("vfork_waits")) CHECK(!ptrace(PTRACE_GETSIGINFO, traced, 0, &info) && info.si_code == stop);
	if (is("exit")) return resume(PTRACE_CONT, traced) != 7;
	if (waits) {
		CHECK(is("vfork_waits") || !ptrace(PTRACE_CONT, traced, 0, 0));
		if (is("vfork_stop_waits")) CHECK(next(traced) == SIGSTOP && !ptrace(PTRACE_CONT, traced, 0, 0));
		checkpoint();
		CHECK(waitpid(-1, NULL, WNOHANG | __WALL) == 0 && resume(PTRACE_CONT, child) == 3 && next(traced) >> 8 == PTRACE_EVENT_VFORK_DONE);
	} else {
		struct user_regs_struct now = regs(traced);
		CHECK(now.rip == before.rip && now.rsp == before.rsp && now.orig_rax == before.orig_rax);
		CHECK(resume(PTRACE_SYSCALL, traced) == CALL && regs(traced).rax == child);
		if (is("fork") || is("clone")) CHECK(resume(PTRACE_CONT, child) == (is("fork") ? 3 : 0) && *made == child);
	}
	while ((stop = resume(PTRACE_CONT, traced)) == SIGCHLD) {}
	CHECK(stop == 7);
}
