// It is linked with another program, and confines that before it begins: with PIDS as the second process of a new pid namespace, and
// otherwise under a filter that kills it for gettid. With OWN_CLOCKS that also kills it for the clock of another task.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mount.h>

#define KILL BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)

__attribute__((constructor)) static void confine(void) {
#ifdef PIDS
	CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNS));
	const char *files[] = {"/proc/self/setgroups", "/proc/self/uid_map", "/proc/self/gid_map"};
	for (int i = 0, fd; i < 3; i++) CHECK(dprintf(fd = open(files[i], O_WRONLY), i ? "0 0 1" : "deny") > 0 && !close(fd));
	for (int level = 0, child, status; level < 2; level++)
		if ((child = fork())) _exit(waitpid(child, &status, 0) != child || status != 0);
	CHECK(!mount("proc", "/proc", "proc", 0, NULL));
#else
	struct sock_filter f[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_gettid, 0, 1), KILL,
#ifdef OWN_CLOCKS
		BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clock_gettime, 0, 3), BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JSET, 1u << 31, 0, 1), KILL,
#endif
		BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
	};
	CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof f / sizeof *f, f}));
#endif
}
