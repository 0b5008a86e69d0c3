// What a proc in a sandbox shows of start times and of the boot id, and what its covers must not change.
#include "sandbox.h"

#define BOOT_ID "/sys/kernel/random/boot_id"

// identity returns a process's ids, its start time and its name, as a proc has them.
static char *identity(const char *proc, int pid) {
	char path[64], *text = malloc(256), name[32];
	long long ids[6], start;
	sprintf(path, "%s/%d/stat", proc, pid);
	CHECK(sscanf(get(path), "%lld %s %*c %lld %lld %lld %*d %lld %*u %*u %*u %*u %*u %*u %*u %*d %*d %*d %*d %*d %*d %lld", ids, name, ids + 1, ids + 2, ids + 3, ids + 4, &start) == 7);
	sprintf(text, "%lld %s %lld %lld %lld %lld %lld", ids[0], name, ids[1], ids[2], ids[3], ids[4], start);
	return text;
}

static pid_t sleeper(void) {
	pid_t child = fork();
	if (!child)
		for (prctl(PR_SET_PDEATHSIG, SIGKILL);;) pause();
	CHECK(!setpgid(child, child));
	return child;
}

static void stays(const char *proc) {
	pid_t child = sleeper();
	char *own = identity(proc, getpid()), *childs = identity(proc, child), path[64];
	usleep(30000);
	restore_twice();
	if (strcmp(own, identity(proc, getpid())) || strcmp(childs, identity(proc, child)))
		dprintf(2, "FAIL: %s and %s became %s and %s\n", own, childs, identity(proc, getpid()), identity(proc, child));
	sprintf(path, "%s/%d/stat", proc, child);
	CHECK(!kill(child, SIGKILL) && wait(NULL) == child);
	FAILS(open(path, O_RDONLY), ENOENT);
}

static void new_proc(const char *path) {
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	mkdir(path, 0755);
	CHECK(!mount("proc", path, "proc", 0, NULL));
}

static int boot_covers(void) {
	int n = 0;
	for (char *at = get("/proc/self/mountinfo"); (at = strstr(at + 1, BOOT_ID));) n++;
	return n;
}

static void own(void) {
	char *boot = get("/proc" BOOT_ID);
	new_proc("/app/outer");
	new_proc("/proc");
	CHECK(setsid() == 1 && !strcmp(boot, get("/proc" BOOT_ID)));
	bind_at("/proc/sys", "/proc/sys", MS_RDONLY);
	char *outer = identity("/app/outer", 2);
	int covers = boot_covers();
	stays("/proc");
	CHECK(boot_covers() == covers && !strcmp(boot, get("/proc" BOOT_ID)) && !strcmp(boot, get("/app/outer" BOOT_ID)) && !strcmp(outer, identity("/app/outer", 2)));
}

static void copied(void) {
	enter(0, CLONE_NEWNS);
	stays("/proc");
}

static void unmounted(void) {
	new_proc("/app/proc");
	CHECK(!umount("/app/proc") && !mount("proc", "/app/proc", "proc", 0, NULL));
	restore_twice();
	CHECK(!chdir("/app") && !umount("proc") && !rmdir("proc"));
	FAILS(umount("/app"), EINVAL);
}

// bare_root leaves the caller with no other proc than its own.
static void bare_root(void) {
	CHECK(!chdir("/"));
	new_proc("/app/proc");
	CHECK(!mkdir("/app/root", 0755) && !mount("root", "/app/root", "tmpfs", 0, NULL) && !chdir("/app/root") && !mkdir("proc", 0755));
	CHECK(!mount("proc", "proc", "proc", 0, NULL) && !syscall(SYS_pivot_root, ".", ".") && !umount2(".", MNT_DETACH) && !chdir("/"));
}

static void nested(void) {
	char *boot = get("/proc" BOOT_ID);
	bare_root();
	restore_twice();
	new_proc("/proc");
	CHECK(!strstr(get("/proc/self/mountinfo"), "nfsd") && !strcmp(boot, get("/proc" BOOT_ID)));
	stays("/proc");
}

// A mount of the program's own still keeps a further sandbox from seeing what is under it.
static void masked(void) {
	bare_root();
	put("/empty", "");
	bind_at("/empty", "/proc/version", 0);
	restore_twice();
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	FAILS(mount("proc", "/proc", "proc", 0, NULL), EPERM);
}

// Open covers outlast a restore, the end of their process, and the unmounting of their proc.
static void held(void) {
	char line[64] = "", path[64], *boot = get("/proc" BOOT_ID);
	new_proc("/app/proc");
	pid_t child = sleeper();
	int early = open("/app/proc/1/stat", O_RDONLY);
	usleep(30000);
	checkpoint();
	char shown[1024] = "", *start = strrchr(identity("/app/proc", 1), ' ');
	CHECK(read(early, shown, 1023) > 0 && strstr(shown, strcat(start, " ")) && !close(early));
	sprintf(path, "/app/proc/%d/stat", child);
	int self = open("/app/proc/1/stat", O_RDONLY), childs = open(path, O_RDONLY);
	CHECK(!kill(child, SIGKILL) && wait(NULL) == child);
	restore_twice();
	CHECK(read(self, line, 4) == 4 && !strcmp(line, "1 (p") && !close(self) && read(childs, line, 1) == -1 && !close(childs));
	int id = open("/app/proc" BOOT_ID, O_RDONLY);
	CHECK(!umount2("/app/proc", MNT_DETACH));
	restore_twice();
	CHECK(read(id, line, 63) > 0 && !strcmp(line, boot));
}

int main(int argc, char **argv) {
	return run_named((struct test[]){{"own", own}, {"copied", copied}, {"unmounted", unmounted}, {"nested", nested}, {"masked", masked}, {"held", held}}, argv);
}
