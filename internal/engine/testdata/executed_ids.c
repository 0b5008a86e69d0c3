// In a sandbox whose first process has several ids, a child remembers its exec, and it and its earlier fork keep their ids.
#include <linux/securebits.h>
#include <sys/fsuid.h>

struct ids { uid_t user[4], group[4]; };

static struct ids ids(void) {
	struct ids i = {.user[3] = setfsuid(-1), .group[3] = setfsgid(-1)};
	CHECK(!getresuid(i.user, i.user + 1, i.user + 2) && !getresgid(i.group, i.group + 1, i.group + 2));
	return i;
}

static void expect(struct ids before) {
	struct ids now = ids();
	CHECK(!memcmp(&before, &now, sizeof now));
}

static int reap(void) {
	int status;
	return wait(&status) < 0 || status;
}

// It answers each byte, for as long as its ids stay.
static void answer(int line) {
	struct ids first = ids();
	for (char c; read(line, &c, 1) == 1;) {
		expect(first);
		CHECK(write(line, &c, 1) == 1);
	}
}

static int parent(void) {
	int lines[2][2], program = open("/proc/self/exe", O_PATH);
	for (int i = 0; i < 2; i++) CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, lines[i]));
	pid_t pid = fork();
	if (!pid) {
		if (!fork()) close(lines[1][1]), answer(lines[0][1]), _exit(0);
		close(lines[0][1]), dup2(lines[1][1], 0), fexecve(program, (char *[]){"child", 0}, environ), _exit(1);
	}
	close(lines[0][1]), close(lines[1][1]);
	struct ids first = ids();
	for (int round = 0; round < 3; round++) {
		if (round) checkpoint();
		for (int i = 0; i < 2; i++) CHECK(write(lines[i][0], "?", 1) == 1 && read(lines[i][0], &(char){0}, 1) == 1);
		CHECK(setpgid(pid, pid) == -1 && errno == EACCES);
		expect(first);
	}
	return 0;
}

static void map(pid_t pid, char *file, char *digits) {
	char path[64], text[64] = "";
	for (; *digits; digits++) sprintf(text + strlen(text), "%c %c 1\n", *digits, *digits);
	sprintf(path, "/proc/%d/%s", pid, file);
	int fd = open(path, O_WRONLY);
	CHECK(write(fd, text, strlen(text)) > 0 && !close(fd));
}

int main(int argc, char **argv) {
	if (argc == 1) return answer(0), 0;
	pid_t pid = fork();
	if (pid) {
		CHECK(waitpid(pid, 0, WUNTRACED) == pid);
		CHECK(!prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP) && !seteuid(argv[1][1] - '0')); // Only a namespace's owner may.
		map(pid, "uid_map", argv[1] + 5), map(pid, "gid_map", argv[1] + 5);
		return kill(pid, SIGCONT) || reap();
	}
	int id[4];
	for (int i = 0; i < 4; i++) id[i] = argv[1][i] - '0';
	CHECK(!prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP) && !setresgid(id[0], id[1], id[2]) && !setresuid(id[0], id[1], id[2]));
	setfsgid(id[3]), setfsuid(id[3]);
	CHECK(!unshare(CLONE_NEWUSER | CLONE_NEWPID) && !prctl(PR_SET_DUMPABLE, 1) && !raise(SIGSTOP));
	return fork() ? reap() : parent();
}
