// Reading processor time after a restore makes no call but the program's own, which a filter that comes later may allow alone.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/times.h>

#define ALLOW(nr) BPF_JUMP(BPF_JMP | BPF_JEQ, nr, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)

static void confine(void) {
	struct sock_filter f[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(SYS_clock_gettime), ALLOW(SYS_getrusage), ALLOW(SYS_times), ALLOW(SYS_exit_group),
		BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
	};
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof f / sizeof *f, f}));
}

static void read_clocks(void) {
	struct timespec t;
	struct rusage r;
	CHECK(!getrusage(RUSAGE_SELF, &r) && !getrusage(RUSAGE_CHILDREN, &r) && times(&(struct tms){0}) != -1);
	CHECK(!getrusage(RUSAGE_THREAD, &r) && !clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t));
}

int main(void) {
	int status;
	while (clock() < 200000) {}
	checkpoint(), checkpoint();
	if (!fork()) confine(), read_clocks(), _exit(clock() >= 200000);
	CHECK(wait(&status) > 0 && status == 0);
	struct timespec t;
	confine(), read_clocks(), _exit(clock() < 200000 || clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t) || (t.tv_sec == 0 && t.tv_nsec < 200e6));
}
