// Mount namespaces, and the file systems in them.
#include "sandbox.h"
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

static int remount(const char *path, int flags) { return mount(NULL, path, NULL, MS_BIND | MS_REMOUNT | MS_NODEV | flags, NULL); }

static int reopen(int fd, int flags) {
	char path[32];
	sprintf(path, "/proc/self/fd/%d", fd);
	return open(path, flags);
}

static void binds(void) {
	CHECK(!mkdir("/app/a", 0777) && !mkdir("/app/a/under", 0777) && !mkdir("/tmp/b", 0777));
	put("/app/a/file", "text"), put("/app/a/gone", "gone"), put("/app/a/under/hidden", "hidden");
	int outside = open("/app/a", O_PATH);
	enter(0, CLONE_NEWNS);
	bind_at("/app/a", "/tmp/b", MS_RDONLY | MS_NOEXEC);
	int file = open("/tmp/b/file", O_RDONLY), gone = open("/tmp/b/gone", O_RDONLY), covered = open("/tmp/b/under", O_RDONLY);
	CHECK(!flock(file, LOCK_SH) && mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED);
	CHECK(!unlinkat(outside, "gone", 0) && !mount("none", "/tmp/b/under", "tmpfs", MS_RDONLY, NULL) && !chdir("/tmp/b"));
	static char mounts[1 << 16];
	FILE *list = fopen("/proc/self/mountinfo", "r");
	restore_twice();
	CHECK(fread(mounts, 1, sizeof mounts, list) && strstr(mounts, " /tmp/b/under "));
	FAILS(creat("new", 0600), EROFS);
	FAILS(creat("under/new", 0600), EROFS);
	FAILS(reopen(file, O_WRONLY), EROFS);
	FAILS(reopen(gone, O_WRONLY), EROFS);
	FAILS(openat(covered, "hidden", O_WRONLY), EROFS);
	FAILS(access("under/hidden", F_OK), ENOENT);
	CHECK(!access("../b/file", F_OK) && read(gone, (char[8]){0}, 8) == 4 && openat(outside, "file", O_WRONLY) >= 0);
	CHECK(mmap(NULL, 1, PROT_EXEC, MAP_PRIVATE, file, 0) == MAP_FAILED);
	// It may undo what it did itself, and no more.
	CHECK(!umount("/tmp/b/under") && !remount("/tmp/b", 0) && creat("new", 0600) >= 0);
	FAILS(umount2("/.stet", MNT_DETACH), EINVAL);
	FAILS(umount2("/", MNT_DETACH), EINVAL);
	FAILS(remount("/run/stet", MS_NOSUID), EPERM);
	FAILS(access("/.stet/0", F_OK), ENOENT);
}

static void locks(void) {
	CHECK(!mkdir("/app/secret", 0777) && !mkdir("/app/own", 0777));
	put("/app/secret/key", "key");
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	bind_at("/app", "/app", MS_RDONLY);
	CHECK(!remount("/var", MS_RDONLY) && !mount("none", "/app/secret", "tmpfs", 0, NULL) && !mount("proc", "/proc", "proc", 0, NULL));
	enter(0, CLONE_NEWNS);
	refused("which a locked mount covers");
	CHECK(!chdir("/app") && !remount("/app", MS_RDONLY | MS_NOEXEC) && !mount("none", "/app/own", "tmpfs", 0, NULL));
	int program = open("/app/mounts", O_RDONLY);
	CHECK(!flock(program, LOCK_SH) && mmap(NULL, 1, PROT_READ, MAP_SHARED, program, 0) != MAP_FAILED);
	restore_twice();
	FAILS(futimens(program, NULL), EROFS);
	FAILS(umount2("/app/secret", MNT_DETACH), EINVAL);
	FAILS(umount2("/app", MNT_DETACH), EINVAL);
	FAILS(umount2("/proc", MNT_DETACH), EINVAL);
	FAILS(mount("/app", "/mnt", NULL, MS_BIND, NULL), EINVAL);
	FAILS(remount("/app", 0), EPERM);
	FAILS(remount("/var", 0), EPERM);
	FAILS(access("/app/secret/key", F_OK), ENOENT);
	FAILS(access("/app/mounts", X_OK), EACCES);
	CHECK(!remount("/app", MS_RDONLY) && !access("/app/mounts", X_OK) && !umount("/app/own") && !remount("/var/lib", 0));
}

static char *describe(const char *dir) {
	char *text = calloc(1, 4096), *end = text;
	DIR *d = opendir(dir);
	struct stat st;
	for (struct dirent *e; (e = readdir(d));) {
		CHECK(!fstatat(dirfd(d), e->d_name, &st, AT_SYMLINK_NOFOLLOW));
		end += sprintf(end, "%s %lu %o %lu %d %ld %ld\n", e->d_name, st.st_ino, st.st_mode, st.st_nlink, st.st_uid, st.st_size, st.st_mtim.tv_nsec);
	}
	closedir(d);
	return text;
}

static void tmpfs(void) {
	enum { size = 3 << 20 };
	enter(0, CLONE_NEWNS);
	CHECK(!mount("none", "/mnt", "tmpfs", 0, "size=8m,mode=710") && !chdir("/mnt") && !mkdir("dir", 0750) && !mkdir("sockets", 0700));
	put("skipped", ""), put("small", "small"), put("deleted", "old"), put("bound", "bound"), put("dir/point", "");
	int deleted = open("deleted", O_RDONLY), large = open("large", O_RDWR | O_CREAT, 0600), watcher = inotify_init1(IN_NONBLOCK);
	bind_at("bound", "dir/point", MS_RDONLY);
	CHECK(!unlink("skipped") && !unlink("deleted") && !unlink("bound") && !link("small", "dir/link") && !symlink("small", "symlink") && !mkfifo("fifo", 0600));
	put("deleted", "new!");
	int fifo = open("fifo", O_RDWR), listener = socket(AF_UNIX, SOCK_STREAM, 0), marked = !setxattr("small", "user.a", "b", 1, 0);
	struct sockaddr_un name = {AF_UNIX, "/mnt/sockets/a"};
	CHECK(!ftruncate(large, size) && write(fifo, "x", 1) == 1 && !bind(listener, (void *)&name, sizeof name) && !listen(listener, 1));
	char *mapped = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, large, 0);
	mapped[size - 1] = 1;
	CHECK(inotify_add_watch(watcher, "dir", IN_CREATE) == 1);
	cut();
	mapped[size - 1] = 2;
	char *before = describe(".");
	restore_twice();
	if (strcmp(before, describe("."))) dprintf(2, "FAIL: it had\n%s\nand then\n%s", before, describe("."));
	char buf[64];
	struct statvfs fs;
	CHECK(!strcmp(get("symlink"), "small") && !strcmp(get("dir/point"), "bound") && !strcmp(get("deleted"), "new!") && read(deleted, buf, 9) == 3);
	CHECK(mapped[size - 1]++ == 2 && pread(large, buf, 1, size - 1) == 1 && *buf == 3 && read(fifo, buf, 9) == 1);
	CHECK(!connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&name, sizeof name) && (!marked || getxattr("small", "user.a", buf, 9) == 1));
	CHECK(!statvfs(".", &fs) && fs.f_blocks * fs.f_bsize == 8 << 20 && !mkdir("dir/new", 0700) && read(watcher, buf, sizeof buf) > 0);
}

// poke writes through a mapping that it has read first, which changes no time stamp.
static void poke(volatile char *mapped) { *mapped += 1; }

static char *map(const char *path) {
	int fd = open(path, O_RDWR);
	char *mapped = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	CHECK(mapped != MAP_FAILED && !close(fd));
	return mapped;
}

static void quiet(void) {
	static const char *const files[] = {"closed/f", "open/f", "linked/f", "relinked/f", "cut/f"};
	enter(0, CLONE_NEWNS);
	CHECK(!mount("none", "/mnt", "tmpfs", 0, NULL) && !chdir("/mnt"));
	for (int i = 0; i < 5; i++) {
		CHECK(!mkdir(strtok(strdup(files[i]), "/"), 0700));
		put(files[i], "a");
	}
	char *lasting = map("open/f"), *brief;
	CHECK(!link("linked/f", "other") && !chmod("closed/f", 04755) && !usleep(50000));
	cut();
	cut();
	poke(lasting);
	poke(brief = map("closed/f")), munmap(brief, 1);
	poke(brief = map("other")), munmap(brief, 1);
	CHECK(!link("relinked/f", "brief"));
	poke(brief = map("brief")), munmap(brief, 1);
	CHECK(!unlink("brief") && !truncate("cut/f", 0) && !truncate("cut/f", 1));
	restore_twice();
	for (int i = 0; i < 5; i++) CHECK(!strcmp(get(files[i]), i < 4 ? "b" : ""));
	struct stat st;
	CHECK(!stat("closed/f", &st) && st.st_mode & S_ISUID);
}

static void cover(const char *path) { CHECK(!mount("none", path, "tmpfs", 0, NULL)); }

// Each reader has taken another number of names.
static void listed(void) {
	enum { names = 8, entry = 24, name_at = 19 };
	enter(0, CLONE_NEWNS);
	cover("/mnt");
	CHECK(!chdir("/mnt"));
	for (char name[2] = "a"; *name < 'a' + names; ++*name) put(name, "");
	CHECK(!unlink("a") && !unlink("d") && !rename("c", "z"));
	char all[names][entry], rest[names][entry];
	int readers[names + 1];
	for (int i = 0; i <= names; i++) {
		readers[i] = open(".", O_RDONLY);
		CHECK(!i || getdents64(readers[i], all, i * entry) == i * entry);
	}
	restore_twice();
	for (int i = 0; i <= names; i++) {
		CHECK(getdents64(readers[i], rest, sizeof rest) == (names - i) * entry);
		for (int j = i; j < names; j++) CHECK(!strcmp(rest[j - i] + name_at, all[j] + name_at));
	}
}

// A package is upgraded while a sandbox uses its files.
static void upgraded(void) {
	const char *file = getuid() ? "/app/file" : "/usr/lib/stet-upgraded";
	put(file, "old");
	pid_t child = fork();
	if (child) {
		CHECK(waitpid(child, NULL, WUNTRACED) == child && !unlink(file));
		put(file, "new"), kill(child, SIGCONT), await(child);
		return;
	}
	enter(0, CLONE_NEWNS);
	bind_at(file[1] == 'a' ? "/app" : "/usr/lib", "/mnt", MS_RDONLY);
	int held = openat(open("/mnt", O_PATH), strrchr(file, '/') + 1, O_RDONLY);
	char *mapped = mmap(NULL, 3, PROT_READ | PROT_EXEC, MAP_PRIVATE, held, 0), text[4] = "";
	CHECK(mapped != MAP_FAILED && !raise(SIGSTOP));
	for (int i = 0; i < 3; i++) {
		checkpoint();
		CHECK(!strcmp(mapped, "old") && pread(held, text, 3, 0) == 3 && !strcmp(text, "old"));
		FAILS(reopen(held, O_WRONLY), EROFS);
	}
}

static void covered(void) {
	enter(0, CLONE_NEWNS);
	cover("/mnt");
	CHECK(!mkdir("/mnt/a", 0700) && !mkdir("/mnt/a/b", 0700) && !mkdir("/mnt/a/gone", 0700) && !mkdir("/mnt/kept", 0700));
	put("/mnt/a/b/f", "1");
	cover("/mnt/a/b"), put("/mnt/a/b/f", "2");
	cover("/mnt/a/b"), put("/mnt/a/b/f", "3");
	bind_at("/dev/null", "/mnt/a/b/f", 0);
	// Only the second name of this file can still be reached.
	cover("/mnt/a/gone"), put("/mnt/a/gone/f", "6");
	CHECK(!mkdir("/mnt/a/gone/d", 0700) && !link("/mnt/a/gone/f", "/mnt/a/gone/d/f"));
	bind_at("/mnt/a/gone/d", "/mnt/kept", 0);
	CHECK(!umount("/mnt/a/gone"));
	cover("/mnt/a"), put("/mnt/a/f", "4");
	cover("/mnt"), put("/mnt/f", "5");
	restore_twice();
	CHECK(*get("/mnt/f") == '5' && !umount("/mnt") && *get("/mnt/a/f") == '4' && !umount("/mnt/a") && !umount("/mnt/a/b/f"));
	CHECK(*get("/mnt/a/b/f") == '3' && !umount("/mnt/a/b") && *get("/mnt/a/b/f") == '2' && !umount("/mnt/a/b") && *get("/mnt/a/b/f") == '1');
	CHECK(*get("/mnt/kept/f") == '6');
}

static void detached(void) {
	enter(0, CLONE_NEWNS);
	put("/tmp/replaced", "old"), put("/tmp/point", "");
	bind_at("/tmp/replaced", "/tmp/point", MS_RDONLY);
	CHECK(!unlink("/tmp/replaced") && !mount("none", "/mnt", "tmpfs", 0, NULL) && !chdir("/mnt") && !umount2("/mnt", MNT_DETACH));
	put("file", "text");
	cover("/mnt"), put("/mnt/held", "held"), put("/mnt/lost", "lost");
	int held = open("/mnt/held", O_RDONLY);
	CHECK(!mkdir("below", 0700) && !chdir("below") && !umount2("/mnt", MNT_DETACH));
	restore_twice();
	CHECK(read(held, (char[8]){0}, 8) == 4 && !chdir(".."));
	CHECK(!strcmp(get("../file"), "text") && access("/mnt/file", F_OK) && !strcmp(get("/tmp/point"), "old"));
}

static void terminals(void) {
	int outer = posix_openpt(O_RDWR);
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	CHECK(!mount("devpts", "/dev/pts", "devpts", 0, "newinstance,ptmxmode=0666,mode=620") && !mount("proc", "/proc", "proc", 0, NULL));
	int master = posix_openpt(O_RDWR), status = open("/proc/1/status", O_RDONLY), proc = open("/proc", O_PATH);
	CHECK(!unlockpt(master) && setsid() == 1);
	int slave = open(ptsname(master), O_RDWR), own = open("/dev/tty", O_RDWR);
	int ended = posix_openpt(O_RDWR);
	put("/tmp/console", "");
	bind_at(ptsname(ended), "/tmp/console", 0);
	CHECK(!close(ended) && write(master, "one\ntwo\n", 8) == 8 && outer >= 0);
	restore_twice();
	char buf[16];
	CHECK(read(slave, buf, 16) == 4 && read(own, buf, 16) == 4 && tcgetpgrp(slave) == 1 && !strcmp(ttyname(slave), "/dev/pts/0"));
	CHECK(read(status, buf, 12) == 12 && !memcmp(buf, "Name:\tmounts", 12) && readlinkat(proc, "self", buf, 16) == 1);
	CHECK(!strcmp(ptsname(posix_openpt(O_RDWR)), "/dev/pts/1"));
}

static void dead(void) {
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	CHECK(!mount("proc", "/proc", "proc", 0, NULL));
	if (!fork() || !fork()) pause();
	int reaped = open("/proc/2/status", O_RDONLY), zombie = open("/proc/3/maps", O_RDONLY);
	CHECK(!kill(-1, SIGKILL) && waitpid(2, NULL, 0) == 2 && !waitid(P_PID, 3, &(siginfo_t){0}, WEXITED | WNOWAIT));
	restore_twice();
	FAILS(read(reaped, &(char){0}, 1), ESRCH);
	CHECK(read(zombie, &(char){0}, 1) == 0);
}

// As "unshare --net=FILE" does. The kernel's entry for such a file lies in no directory.
static void pinned(void) {
	enter(0, CLONE_NEWNS | CLONE_NEWNET | CLONE_NEWUTS);
	char process[32];
	sprintf(process, "/proc/self/fd/%ld", syscall(SYS_pidfd_open, getpid(), 0));
	put("/app/net", ""), put("/app/uts", ""), put("/app/process", "");
	bind_at("/proc/self/ns/net", "/app/net", 0);
	bind_at("/proc/self/ns/uts", "/app/uts", 0);
	CHECK(!mount(process, "/app/process", NULL, MS_BIND, NULL) || errno == EINVAL); // Older kernels refuse.
	int held = open("/app/net", O_RDONLY);
	CHECK(!unshare(CLONE_NEWNET));
	restore_twice();
	CHECK(!close(held) && !umount("/app/net") && !umount("/app/uts"));
}

static void unavailable(void) {
	FAILS(mount("none", "/mnt", "tmpfs", 0, NULL), EPERM);
	enter(0, 0);
	FAILS(mount("none", "/mnt", "tmpfs", 0, NULL), EPERM);
	CHECK(!unshare(CLONE_NEWNS));
	static const char *const others[] = {"overlay", "ramfs", "sysfs", "mqueue", "cgroup2", "fuse", "binfmt_misc"};
	for (size_t i = 0; i < sizeof others / sizeof *others; i++) {
		FAILS(mount("none", "/mnt", others[i], 0, NULL), ENODEV);
		FAILS(mount("none", "/mnt", others[i], MS_MGC_VAL, NULL), ENODEV);
	}
	FAILS(mount("none", "/mnt", "tmpfs", 0, "huge=always"), EINVAL);
	FAILS(mount("none", "/missing", "tmpfs", 0, NULL), ENOENT);
	FAILS(mount("none", (char *)1, "tmpfs", 0, NULL), EFAULT);
	FAILS(mount(NULL, "/", NULL, MS_SHARED, NULL), EPERM);
	FAILS(syscall(SYS_fsopen, "tmpfs", 0), ENOSYS);
	FAILS(unshare(CLONE_NEWTIME), EPERM);
	FAILS(setns(0, 0), EPERM);
	int made = 0;
	while (!mount("devpts", "/mnt", "devpts", 0, "ptmxmode=0666")) made++;
	CHECK(errno == ENOSPC && made == 32);
	for (made = 0; open("/mnt/ptmx", O_RDWR) >= 0;) made++;
	CHECK(made == 16);
	drop_capabilities();
	FAILS(mount("none", "/mnt", "tmpfs", 0, NULL), EPERM);
	restore_twice();
}

// crowded has more mounts than the actor may have namespaces, and as many of those as it may.
static void crowded(void) {
	int ready[2], made = 1;
	char failure = 0;
	enter(0, CLONE_NEWNS);
	CHECK(!pipe(ready));
	for (; !failure; made++) {
		if (!fork()) _exit(close(1) || close(2) || write(ready[1], &(char){unshare(CLONE_NEWNS) ? errno : 0}, 1) != 1 || pause());
		CHECK(read(ready[0], &failure, 1) == 1 && made < 200);
	}
	CHECK(failure == ENOSPC);
	for (int i = 0; i < 140; i++) CHECK(!mount("none", "/mnt", "tmpfs", 0, NULL));
	checkpoint();
	FAILS(unshare(CLONE_NEWNS), ENOSPC);
}

int main(int argc, char **argv) {
	return run_named((struct test[]){
		{"binds", binds}, {"locks", locks}, {"tmpfs", tmpfs}, {"detached", detached}, {"terminals", terminals}, {"dead", dead},
		{"quiet", quiet}, {"listed", listed}, {"upgraded", upgraded}, {"covered", covered}, {"pinned", pinned}, {"unavailable", unavailable},
		{"crowded", crowded},
	}, argv);
}
