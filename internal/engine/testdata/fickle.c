// Changes one setting of its own or of a sleeping child for each line of input, and exits after the last.
#include <grp.h>
#include <linux/membarrier.h>
#include <linux/securebits.h>
#include <sys/fsuid.h>
#include <sys/personality.h>

static void handle(int sig) {}

static int put(pid_t pid, const char *name, const char *text) {
	char path[64];
	sprintf(path, "/proc/%d/%s", pid, name);
	int fd = open(path, O_WRONLY);
	return write(fd, text, strlen(text)) < 0 || close(fd);
}

#define STEP(...) do { char c; dprintf(1, "next\n"); CHECK(read(0, &c, 1) == 1); CHECK(!(__VA_ARGS__)); } while (0)

int main(void) {
	static char stack[65536];
	timer_t timer;
	pid_t child = fork();
	if (!child) for (;;) pause();
	STEP(prctl(PR_SET_NAME, "other"));
	STEP(syscall(SYS_set_tid_address, stack) < 0);
	STEP(prctl(PR_SET_PDEATHSIG, SIGHUP));
	STEP(prctl(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_EARLY, 0, 0));
	STEP(personality(ADDR_NO_RANDOMIZE) < 0);
	STEP(sigaltstack(&(stack_t){stack, 0, sizeof stack}, 0));
	STEP(prctl(PR_SET_TIMERSLACK, 1234));
	STEP(syscall(SYS_ioprio_set, 1, child, 3 << 13));
	STEP(syscall(SYS_ioprio_set, 1, child, 2 << 13 | 6));
	STEP(setpriority(PRIO_PROCESS, child, 5));
	STEP(prlimit(child, RLIMIT_CORE, &(struct rlimit){0, 5}, 0));
	STEP(put(child, "oom_score_adj", "700"));
	STEP(kill(child, SIGSTOP) || waitid(P_PID, child, 0, WSTOPPED | WNOWAIT));
	STEP(waitpid(child, 0, WUNTRACED) != child);
	STEP(signal(SIGUSR1, handle));
	STEP(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle}, 0));
	STEP(prctl(PR_SET_CHILD_SUBREAPER, 1));
	STEP(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
	STEP(alarm(9999));
	STEP(!alarm(0));
	STEP(setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value = {9999}}, 0));
	STEP(setitimer(ITIMER_VIRTUAL, &(struct itimerval){}, 0));
	STEP(timer_create(CLOCK_MONOTONIC, 0, &timer));
	STEP(timer_delete(timer));
	STEP(prctl(PR_SET_DUMPABLE, 0));
	STEP(setgroups(2, (gid_t[]){4, 5}));
	STEP(setgroups(1, (gid_t[]){9}) || setgroups(2, (gid_t[]){4, 6}));
	STEP(prctl(PR_SET_SECUREBITS, SECBIT_KEEP_CAPS));
	STEP(prctl(PR_CAPBSET_DROP, 0));
	STEP(setfsgid(8));
	STEP(setresuid(1, 2, 3));
	STEP(syscall(SYS_arch_prctl, 0x1012 /* ARCH_SET_CPUID */, 0) && errno != ENODEV);
	STEP(prctl(PR_SET_TSC, PR_TSC_SIGSEGV));
	STEP(0);
}
