// Debuggers that a pause or a restore could not simply attach again.
#include <stddef.h>
#include <sys/ptrace.h>
#include <sys/user.h>

#include "sandbox.h"

static pid_t seized_child(void) {
	pid_t child = fork();
	if (!child) _exit(close(1) || close(2) || pause());
	CHECK(!ptrace(PTRACE_SEIZE, child, 0, 0));
	return child;
}

static void interrupt(pid_t child) { CHECK(!ptrace(PTRACE_INTERRUPT, child, 0, 0) && waitpid(child, NULL, 0) == child); }

static void landlocked(void) {
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = seized_child();
	restrict_to(ruleset(WRITE, 0, 0));
	refused("Landlock domain");
	interrupt(child);
}

static void entered(void) {
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = seized_child();
	enter(0, 0);
	refused("user namespace");
	interrupt(child);
}

static void no_signals(void) {
	int status;
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = fork();
	if (!child) _exit(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0}) || ptrace(PTRACE_TRACEME, 0, 0, 0) || kill(getpid(), 40));
	CHECK(!waitid(P_PID, child, &(siginfo_t){0}, WSTOPPED | WNOWAIT));
	checkpoint();
	CHECK(waitpid(child, &status, 0) == child && WSTOPSIG(status) == 40);
	CHECK(!ptrace(PTRACE_CONT, child, 0, 40) && waitpid(child, &status, 0) == child && status == 40);
}

static void queue_signals(int to_the_limit) {
	siginfo_t info;
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = seized_child();
	for (int value = 1; value <= 4; value++) {
		info = (siginfo_t){.si_signo = 40, .si_code = SI_QUEUE, .si_int = value};
		CHECK(!syscall(SYS_rt_tgsigqueueinfo, child, child, 40, &info) && (value > 1 || waitpid(child, NULL, 0) == child));
	}
	CHECK(!to_the_limit || !prlimit(child, RLIMIT_SIGPENDING, &(struct rlimit){3, 3}, NULL));
	cut();
	checkpoint();
	for (int value = 1; value <= 4; value++) {
		CHECK(value == 1 || (!ptrace(PTRACE_CONT, child, 0, 0) && waitpid(child, NULL, 0) == child));
		CHECK(!ptrace(PTRACE_GETSIGINFO, child, 0, &info) && info.si_signo == 40 && info.si_int == value);
	}
	CHECK(!ptrace(PTRACE_PEEKSIGINFO, child, &(struct __ptrace_peeksiginfo_args){.nr = 1}, &info) && !kill(child, SIGKILL));
}

static void queued_signals(void) { queue_signals(0); }
static void full_queue(void) { queue_signals(1); }

// The debugger has yet to wait for the stop, so only that very signal could make it again.
static void full_queue_unseen(void) {
	siginfo_t info = {.si_signo = 40, .si_code = SI_QUEUE, .si_int = 7};
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = seized_child();
	for (int i = 0; i < 2; i++) CHECK(!syscall(SYS_rt_tgsigqueueinfo, child, child, 40, &info) && !waitid(P_PID, child, &(siginfo_t){0}, WSTOPPED | WNOWAIT));
	CHECK(!prlimit(child, RLIMIT_SIGPENDING, &(struct rlimit){1, 1}, NULL));
	refused("full queue");
	CHECK(waitpid(child, NULL, 0) == child);
	checkpoint();
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0) && waitpid(child, NULL, 0) == child && !ptrace(PTRACE_GETSIGINFO, child, 0, &info) && info.si_int == 7);
	int status;
	CHECK(!ptrace(PTRACE_CONT, child, 0, 40) && waitpid(child, &status, 0) == child && status == 40);
}

static void idle_register(void) {
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	pid_t child = seized_child();
	interrupt(child);
	CHECK(!ptrace(PTRACE_POKEUSER, child, offsetof(struct user, u_debugreg[1]), 0x1000));
	checkpoint();
	CHECK(ptrace(PTRACE_PEEKUSER, child, offsetof(struct user, u_debugreg[1]), 0) == 0x1000);
}

static void other_user(void) {
	int changed[2];
	if (getuid()) return cut(); // Only root can map a range.
	pid_t child = fork();
	if (child) {
		char path[32];
		CHECK(waitpid(child, NULL, WUNTRACED) == child);
		for (const char *kind = "ug"; *kind; kind++) sprintf(path, "/proc/%d/%cid_map", child, *kind), put(path, "0 1000 1\n1 20000 1000");
		CHECK(!kill(child, SIGCONT));
		return await(child);
	}
	CHECK(!unshare(CLONE_NEWUSER) && !raise(SIGSTOP) && !setgid(0) && !setuid(0) && !prctl(PR_SET_DUMPABLE, 1) && !socketpair(AF_UNIX, SOCK_STREAM, 0, changed));
	if (!(child = fork())) _exit(close(1) || close(2) || read(changed[1], &child, 1) != 1 || setgid(5) || setuid(5) || write(changed[1], "x", 1) != 1 || pause());
	CHECK(!ptrace(PTRACE_SEIZE, child, 0, 0) && write(changed[0], "x", 1) == 1 && read(changed[0], &(char){0}, 1) == 1);
	restore_twice();
	interrupt(child);
}

int main(int argc, char **argv) {
	return run_named((struct test[]){
		{"landlocked", landlocked}, {"entered", entered}, {"no_signals", no_signals}, {"idle_register", idle_register}, {"other_user", other_user},
		{"queued_signals", queued_signals}, {"full_queue", full_queue}, {"full_queue_unseen", full_queue_unseen},
	}, argv);
}
