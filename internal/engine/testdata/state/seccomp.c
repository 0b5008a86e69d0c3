// The program's own filters survive, and the engine's calls do not trip them.
#include <linux/filter.h>
#include <linux/seccomp.h>

static pthread_barrier_t gate;

static int forbid(int nr, unsigned verdict, int flags) {
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, nr, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, verdict), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){4, code});
}

static void *other(void *arg) {
	CHECK(forbid(SYS_getppid, SECCOMP_RET_ERRNO | EDOM, 0) == 0);
	pthread_barrier_wait(&gate);
	pthread_barrier_wait(&gate);
	CHECK(syscall(SYS_getppid) == -1 && errno == EDOM);
	CHECK(forbid(SYS_getsid, SECCOMP_RET_ERRNO | EDOM, SECCOMP_FILTER_FLAG_TSYNC) == 0);
	return 0;
}

int main(void) {
	pthread_t t;
	pthread_barrier_init(&gate, 0, 2);
	CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
	CHECK(forbid(SYS_prctl, SECCOMP_RET_KILL_PROCESS, 0) == 0 && forbid(SYS_getpgid, SECCOMP_RET_ERRNO | ERANGE, 0) == 0);
	pthread_create(&t, 0, other, 0);
	pthread_barrier_wait(&gate);
	checkpoint();
	checkpoint();
	CHECK(syscall(SYS_getppid) == 1);
	pthread_barrier_wait(&gate);
	pthread_join(t, 0);
	CHECK(syscall(SYS_getpgid, 0) == -1 && errno == ERANGE && getsid(0) == -1);
	CHECK(syscall(SYS_io_uring_setup, 0, 0) == -1 && errno == ENOSYS); // The sandbox's filter is back in force.
}
