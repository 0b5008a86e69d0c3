// Answers each line of input, unless a stop has shown in any way: it dies of a system call that it
// does not make itself, of EINTR, of a short write and of SIGURG.
#include <linux/filter.h>
#include <linux/seccomp.h>

static int epoll, ends[2];
static char bytes[1 << 20];
static atomic_int running;

static void urgent(int sig) { CHECK(!"SIGURG"); }

static void confine(void) {
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
	struct sock_filter code[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(read), ALLOW(write), ALLOW(epoll_wait), ALLOW(wait4), ALLOW(exit_group),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
	};
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
	CHECK(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code}));
}

static void *wait_for_ever(void *arg) {
	confine(), running++;
	CHECK(epoll_wait(epoll, &(struct epoll_event){0}, 1, -1) > 0);
}

static void *write_for_ever(void *arg) {
	for (running++;;) CHECK(write(ends[1], bytes, sizeof bytes) == sizeof bytes);
}

int main(void) {
	CHECK((epoll = epoll_create1(0)) >= 0 && !pipe(ends) && signal(SIGURG, urgent) != SIG_ERR);
	pthread_create(&(pthread_t){0}, 0, wait_for_ever, 0);
	pthread_create(&(pthread_t){0}, 0, write_for_ever, 0);
	while (running < 2) usleep(100);
	confine();
	for (char c; write(1, "intact\n", 7) && read(0, &c, 1) == 1;) {
		static char taken[sizeof bytes];
		for (size_t n = 0; n < sizeof taken;) n += read(ends[0], taken, sizeof taken - n);
		while (waitpid(-1, 0, __WALL | WNOHANG) > 0) {}
	}
}
