// Is saved in the middle of a large write, under a filter of its own that kills it for any call that it does not make itself.
// With "waits" that filter allows ppoll too. With "exact" it allows only writes of the whole length, so the count must stay short.
#include <linux/filter.h>
#include <linux/seccomp.h>

static int ends[2];
static char bytes[1 << 20];

#define LOAD(offset) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)
#define ALLOW(value) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

int main(int argc, char **argv) {
	int exact = !strcmp(argv[1], "exact"), status;
	CHECK(pipe(ends) == 0);
	if (!fork()) {
		struct sock_filter code[] = {
			LOAD(0), ALLOW(SYS_exit_group), ALLOW(strcmp(argv[1], "waits") ? SYS_exit_group : SYS_ppoll), ALLOW(exact ? SYS_exit_group : SYS_write),
			LOAD(32), ALLOW(sizeof bytes), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
		};
		CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code}));
		_exit(write(ends[1], bytes, sizeof bytes) != sizeof bytes);
	}
	CHECK(close(ends[1]) == 0 && read(ends[0], bytes, 1) == 1);
	for (int i = 0; i < 2; i++) {
		cut();
		CHECK(read(ends[0], bytes, 8192) > 0);
	}
	checkpoint();
	while (read(ends[0], bytes, sizeof bytes) > 0) {}
	CHECK(wait(&status) > 0 && WIFEXITED(status) && WEXITSTATUS(status) == exact);
}
