// Files of a sandbox that have no name, another name, or more than their bytes.
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include "sandbox.h"

static char bytes[1 << 20];

static void enter_tmpfs(const char *options) {
	enter(0, CLONE_NEWNS);
	CHECK(!mount("none", "/mnt", "tmpfs", 0, options) && !chdir("/mnt"));
}

static int create(const char *name) { return open(name, O_CREAT | O_RDWR, 0644); }

static void listen_at(const char *name) {
	struct sockaddr_un address = {AF_UNIX};
	int fd = socket(AF_UNIX, SOCK_STREAM, 0);
	strcpy(address.sun_path, name);
	CHECK(!bind(fd, (void *)&address, sizeof address) && !listen(fd, 1));
}

static void replaced_mount(void) {
	struct stat before, after;
	struct statfs fs;
	enter(0, CLONE_NEWNS);
	put("/app/data", "old"), put("/app/point", ""), put("/app/new", "new");
	bind_at("/app/data", "/app/point", MS_RDONLY);
	int outside = open("/app/data", O_RDONLY);
	CHECK(!rename("/app/new", "/app/data") && !stat("/app/point", &before));
	checkpoint();
	CHECK(!close(outside));
	checkpoint();
	char *mapped = mmap(0, 3, PROT_READ, MAP_SHARED, open("/app/point", O_RDONLY), 0);
	restore_twice();
	CHECK(!stat("/app/point", &after) && after.st_ino == before.st_ino && after.st_nlink == 0 && !statfs("/app/point", &fs) && fs.f_type == 0xef53);
	CHECK(!strcmp(get("/app/point"), "old") && !strcmp(mapped, "old") && !strcmp(get("/app/data"), "new"));
	FAILS(open("/app/point", O_WRONLY), EROFS);
}

static void holes(void) {
	enum { SIZE = 1 << 18 };
	enter_tmpfs("size=1m");
	int fd = create("file");
	CHECK(!ftruncate(fd, SIZE));
	char *private = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0), 1, SIZE);
	CHECK(!fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, SIZE) && write(create("other"), bytes, 900 << 10) == 900 << 10);
	restore_twice();
	CHECK(private[SIZE - 1] == 1);
	FAILS(lseek(fd, 0, SEEK_DATA), ENXIO);
}

static void reserved(void) {
	struct stat before, after;
	enter_tmpfs("size=4m");
	int small = create("small"), large = create("large"), empty = create("empty"), other = create("other");
	CHECK(!fallocate(small, 0, 0, 1 << 19) && !fallocate(large, 0, 0, 2 << 20) && !fallocate(empty, FALLOC_FL_KEEP_SIZE, 0, 1 << 19) && !fstat(small, &before));
	restore_twice();
	CHECK(!fstat(small, &after) && !memcmp(&before.st_mtim, &after.st_mtim, sizeof after.st_mtim));
	while (write(other, bytes, sizeof bytes) > 0) {}
	CHECK(write(small, bytes, 1 << 19) == 1 << 19 && write(empty, bytes, 1 << 19) == 1 << 19 && pwrite(large, bytes, 1 << 20, 1 << 20) == 1 << 20);
}

static void linkable(void) {
	struct stat st;
	enter_tmpfs(NULL);
	int small = open(".", O_TMPFILE | O_WRONLY, 0640), large = open(".", O_TMPFILE | O_RDWR, 0600);
	CHECK(write(small, "work", 4) == 4 && pwrite(large, "end", 3, 3 << 20) == 3);
	char *mapped = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, large, 0);
	static const int sizes[] = {4096, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, 2 << 20};
	int whole[5];
	for (int i = 0; i < 5; i++) {
		CHECK(!ftruncate(whole[i] = open(".", O_TMPFILE | O_RDWR, 0600), sizes[i]));
		CHECK(!munmap(memset(mmap(0, sizes[i], PROT_WRITE, MAP_SHARED, whole[i], 0), 'x', sizes[i]), sizes[i]));
	}
	restore_twice();
	for (int i = 0; i < 5; i++) CHECK(!memchr(mmap(0, sizes[i], PROT_READ, MAP_SHARED, whole[i], 0), 0, sizes[i]));
	strcpy(mapped, "start");
	CHECK(!linkat(AT_FDCWD, "/proc/self/fd/3", AT_FDCWD, "small", AT_SYMLINK_FOLLOW) && !linkat(AT_FDCWD, "/proc/self/fd/4", AT_FDCWD, "large", AT_SYMLINK_FOLLOW));
	checkpoint();
	CHECK(!strcmp(get("small"), "work") && !stat("small", &st) && (st.st_mode & 0777) == 0640 && st.st_size == 4);
	CHECK(!strcmp(get("large"), "start") && pread(large, bytes, 9, 3 << 20) == 3 && !strcmp(bytes, "end"));
	CHECK(write(small, "s", 1) == 1 && !strcmp(get("small"), "works"));
}

static void replaced(void) {
	enter_tmpfs(NULL);
	CHECK(create("file") == 3 && !unlink("file") && create("file") == 4 && !unlink("file"));
	put("file", "new");
	restore_twice();
	for (const char **link = (const char *[]){"/proc/self/fd/3", "/proc/self/fd/4", NULL}; *link; link++)
		CHECK(readlink(*link, bytes, 99) == 19 && !strcmp(bytes, "/mnt/file (deleted)"));
	CHECK(!strcmp(get("file"), "new"));
}

static void watched(void) {
	enter_tmpfs(NULL);
	int held = create("file"), watcher = inotify_init1(IN_NONBLOCK);
	CHECK(!unlink("file") && inotify_add_watch(watcher, ".", IN_DELETE | IN_ATTRIB) == 1 && inotify_add_watch(watcher, "/proc/self/fd/3", IN_ATTRIB | IN_MODIFY) == 2);
	restore_twice();
	FAILS(read(watcher, bytes, 4096), EAGAIN);
	CHECK(write(held, "x", 1) == 1 && read(watcher, bytes, 4096) > 0 && bytes[0] == 2);
}

static void linked_socket(void) {
	enter_tmpfs(NULL);
	listen_at("first");
	CHECK(!link("first", "second") && !unlink("first"));
	restore_twice();
	CHECK(!connect(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&(struct sockaddr_un){AF_UNIX, "second"}, sizeof(struct sockaddr_un)) && access("first", F_OK));
}

static void listed_socket(void) {
	enter_tmpfs(NULL);
	listen_at("s");
	put("a", ""), put("b", ""), put("c", "");
	int dir = open(".", O_RDONLY), count = 3;
	CHECK(getdents64(dir, bytes, 24 * count) == 24 * count);
	restore_twice();
	while (getdents64(dir, bytes, 24) > 0) count++;
	CHECK(count == 6);
}

// listing returns each name below a directory with its place, and its number unless it is a socket.
static char *listing(const char *path) {
	char *text, below[PATH_MAX];
	FILE *out = open_memstream(&text, &(size_t){0});
	DIR *dir = opendir(path);
	for (struct dirent *e; (e = readdir(dir));) {
		sprintf(below, "%s/%s", path, e->d_name);
		fprintf(out, "%s %ld %ld\n", below, telldir(dir), e->d_type == DT_SOCK ? 0 : e->d_ino);
		if (e->d_type == DT_DIR && *e->d_name != '.') fputs(listing(below), out);
	}
	closedir(dir), fclose(out);
	return text;
}

static char *any_name(char *name) {
	strcpy(name, ".");
	for (int depth = rand() % 3; depth >= 0; depth--) sprintf(name + strlen(name), "/%d", rand() % (depth ? 3 : 9));
	return name;
}

// Each tmpfs has another random history. The first ones have only the first kinds of change.
static void places(void) {
	char a[99], b[99];
	enter_tmpfs(NULL);
	for (int seed = 0; seed < 36; seed++) {
		sprintf(a, "/mnt/%d", seed), srand(seed);
		CHECK(!mkdir(a, 0755) && !mount("none", a, "tmpfs", 0, NULL) && !chdir(a));
		for (int i = 0; i < 20 + 60 * (seed % 4); i++) {
			any_name(a), any_name(b);
			switch (rand() % (1 + seed / 4)) { // Most fail.
			case 0: mkdir(a, 0755); break;
			case 1: mknod(a, S_IFREG | 0644, 0); break;
			case 2: rename(a, b); break;
			case 3: (void)!link(a, b); break;
			case 4: remove(a); break;
			case 5: (void)!symlink("nowhere", a); break;
			case 6: renameat2(AT_FDCWD, a, AT_FDCWD, b, RENAME_EXCHANGE); break;
			case 7: create(a); break;
			case 8: if (!mknod(a, S_IFREG, 0) && !unlink(a)) listen_at(a);
			}
		}
	}
	char *before = listing("/mnt");
	restore_twice();
	for (char *after = listing("/mnt"), *was; (was = strsep(&before, "\n"));) {
		char *is = strsep(&after, "\n");
		CHECK(!strcmp(was, is) || !dprintf(2, "%s has become %s\n", was, is));
	}
}

// A write takes these from a file.
static void privileged(void) {
	struct vfs_cap_data capabilities = {VFS_CAP_REVISION_2, {{1 << CAP_KILL}}}, got;
	struct stat st;
	enter_tmpfs(NULL);
	int files[] = {create("small"), memfd_create("small", 0), create("large"), memfd_create("large", 0)};
	for (int i = 0; i < 4; i++) {
		for (int n = 0; n < 4; n++) CHECK(write(files[i], memset(bytes, 1, sizeof bytes), i < 2 ? 1 : sizeof bytes) > 0);
		CHECK(!fchmod(files[i], 06755) && !fsetxattr(files[i], "security.capability", &capabilities, sizeof capabilities, 0));
	}
	restore_twice();
	for (int i = 0; i < 4; i++) CHECK(!fstat(files[i], &st) && (st.st_mode & 07777) == 06755);
	for (int i = 0; i < 4; i++) CHECK(fgetxattr(files[i], "security.capability", &got, sizeof got) == sizeof got && !memcmp(&got, &capabilities, sizeof got));
}

static void zombies_mounts(void) {
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	pid_t child = fork();
	if (!child) _exit(pause());
	CHECK(child == 2 && !mount("proc", "/proc", "proc", 0, NULL));
	int list = open("/proc/2/mounts", O_RDONLY);
	CHECK(list >= 0 && !kill(child, SIGKILL) && !waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
	restore_twice();
	CHECK(read(list, bytes, 1) >= 0);
}

static void go_deep(void) {
	char name[NAME_MAX + 1] = {0};
	memset(name, 'x', NAME_MAX);
	for (int i = 0; i < 20; i++) {
		mkdir(name, 0755);
		CHECK(!chdir(name));
	}
}

static void deep_mount(void) {
	enter(0, CLONE_NEWNS);
	go_deep();
	put("source", "source"), put("point", "");
	bind_at("source", "point", 0);
	CHECK(!chdir("/app"));
	restore_twice();
	go_deep();
	CHECK(!strcmp(get("point"), "source"));
}

int main(int argc, char **argv) {
	return run_named((struct test[]){
		{"replaced_mount", replaced_mount}, {"holes", holes}, {"reserved", reserved}, {"linkable", linkable}, {"replaced", replaced},
		{"watched", watched}, {"linked_socket", linked_socket}, {"listed_socket", listed_socket}, {"zombies_mounts", zombies_mounts},
		{"deep_mount", deep_mount}, {"places", places}, {"privileged", privileged},
	}, argv);
}
