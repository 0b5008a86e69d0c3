// Ids, groups, capabilities and the root directory are kept exactly, and the restore adds no privilege.
#include <grp.h>
#include <linux/capability.h>
#include <linux/securebits.h>
#include <sys/fsuid.h>

static int proc;

static void describe(char *out) {
	char *line = 0;
	size_t size;
	FILE *f = fdopen(openat(proc, "self/status", O_RDONLY), "r");
	CHECK(f);
	while (getline(&line, &size, f) > 0)
		if (strstr(line, "id:") == line + 1 || strstr(line, "Groups") || strstr(line, "Cap") || strstr(line, "NoNew") || strstr(line, "Seccomp") || strstr(line, "Umask"))
			if (line[0] != 'P') strcat(out, line);
	sprintf(out + strlen(out), "%d %d", prctl(PR_GET_SECUREBITS), prctl(PR_GET_DUMPABLE));
	fclose(f);
}

int main(void) {
	static char before[8192], after[8192], dir[16];
	gid_t groups[100];
	for (int i = 0; i < 100; i++) groups[i] = 500 + i;
	CHECK((proc = open("/proc", O_PATH)) >= 0 && mkdir("jail", 0755) == 0 && mkdir("jail/cell", 0755) == 0);
	CHECK(chroot("jail") == 0 && chdir("/cell") == 0);
	umask(0027);
	CHECK(prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP | SECBIT_NOROOT | SECBIT_NOROOT_LOCKED) == 0);
	CHECK(setgroups(100, groups) == 0 && setresgid(11, 12, 13) == 0 && setresuid(21, 22, 23) == 0);
	setfsuid(24), setfsgid(14);
	CHECK(prctl(PR_CAPBSET_DROP, CAP_CHOWN) == 0);
	struct __user_cap_data_struct caps[2] = {{.effective = 1 << CAP_KILL, .permitted = 1 << CAP_KILL | 1 << CAP_FOWNER, .inheritable = 1 << CAP_FOWNER}};
	CHECK(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, caps) == 0);
	CHECK(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_FOWNER, 0, 0) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
	CHECK(prctl(PR_SET_DUMPABLE, 1) == 0);
	describe(before);
	checkpoint();
	describe(after);
	CHECK(strstr(before, "21\t22\t23\t24") && strcmp(before, after) == 0);
	CHECK(strcmp(getcwd(dir, sizeof dir), "/cell") == 0 && access("/usr", F_OK) == -1);
}
