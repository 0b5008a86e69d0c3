// A traced process that is undumpable, and would be killed for saying so again, is refused and comes to no harm.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ptrace.h>

int main(void) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_prctl, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	int status;
	pid_t child = fork();
	if (!child) {
		CHECK(!ptrace(PTRACE_TRACEME, 0, 0, 0) && !prctl(PR_SET_DUMPABLE, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
		_exit(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code}) || raise(SIGUSR1));
	}
	CHECK(wait(&status) == child && WIFSTOPPED(status));
	refused("forbids prctl");
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0) && wait(&status) == child && status == 0);
}
