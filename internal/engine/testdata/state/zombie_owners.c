// A zombie keeps its user and group.
int main(void) {
	CHECK(setresgid(2000, 2000, 2000) == 0 && setresuid(1000, 1001, 1002) == 0);
	siginfo_t info;
	pid_t child = fork();
	if (!child) _exit(setresuid(1002, 1002, 1001));
	CHECK(waitid(P_PID, child, &info, WEXITED | WNOWAIT) == 0);
	for (int i = 0; i < 2; i++) {
		checkpoint();
		char path[64], text[4096] = "";
		sprintf(path, "/proc/%d/status", child);
		CHECK(kill(child, SIGKILL) == 0 && read(open(path, O_RDONLY), text, sizeof text - 1) > 0);
		CHECK(strstr(text, "Uid:\t1002\t1002\t1001\t1002\nGid:\t2000\t2000\t2000\t2000\n"));
	}
	CHECK(waitid(P_PID, child, &info, WEXITED) == 0 && info.si_uid == 1002 && info.si_status == 0);
}
