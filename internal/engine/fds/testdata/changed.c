// The actor changes host files that it holds. They are in the directory that is the second argument.
#include "kinds.h"
#include <sys/un.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/xattr.h>

static const char *dir;

static char *map(const char *name, int flags) {
	int fd = OK(open(name, O_RDONLY));
	char *at = mmap(0, 8192, flags == MAP_PRIVATE ? PROT_READ | PROT_WRITE : PROT_READ, flags, fd, 0);
	CHECK(at != MAP_FAILED && !close(fd));
	return at;
}

static void write_to(const char *name, int flags, const char *s) {
	int fd = OK(open(name, O_WRONLY | flags));
	put(fd, s), close(fd);
}

// Mappings from before a change keep the host's bytes, and later ones follow the copy.
static void change(int flags, const char *to) {
	char *private = map("a", MAP_PRIVATE), *shared = map("a", MAP_SHARED), *same = map("b", MAP_SHARED);
	private[4096] = 'p';
	await_cuts();
	write_to("a", flags, "new");
	OK(chmod("b", 0700));
	CHECK(!to || (!rename("a", to) && !rename(dir, "/usr/elsewhere")));
	char *later = map(to ?: "a", MAP_SHARED);
	checkpoint(), checkpoint();
	write_to(to ?: "a", 0, "N"), write_to("b", 0, "N");
	CHECK(private[0] == 'o' && private[4096] == 'p' && shared[1] == 'o' && shared[8191] == 'o' && same[0] == 'o' && !memcmp(later, "New", 3));
}

static void overwritten(void) { change(0, 0); }
static void truncated(void) { change(O_TRUNC, 0); }
static void moved(void) { change(0, "z"); }
static void upgraded(void) { change(0, 0); }

// As dpkg does to a program that runs. A file over 16 MiB was once too large.
static void packaged(void) {
	await_cuts();
	int reader = OK(open("a", O_RDONLY));
	CHECK(!truncate("a", 20 << 20) && !link("program", "backup") && !close(create("new", "next")) && !rename("new", "program"));
	CHECK(!unlink("a"));
	checkpoint();
	CHECK(!unlink("backup"));
	checkpoint();
	CHECK(status(reader).st_size == 20 << 20 && gives(OK(open("program", O_RDONLY)), "next"));
}

// A name in another directory is all that is left of the first.
static void deleted(void) {
	await_cuts();
	int fd = OK(open("a", O_RDWR | O_TRUNC)), unchanged = OK(open("b", O_RDONLY));
	struct stat before = status(unchanged);
	CHECK(!link("a", "/usr/other") && !unlink("a") && !unlink("b") && !unlink("program"));
	checkpoint(), checkpoint();
	struct stat after = status(unchanged);
	CHECK(after.st_mode == before.st_mode && !memcmp(&after.st_mtim, &before.st_mtim, sizeof after.st_mtim));
	put(fd, "one file");
	CHECK(gives(OK(open("/usr/other", O_RDONLY)), "one file"));
}

static void keeps(int fd, const char *name, struct stat was) {
	struct stat named, held = status(fd);
	OK(stat(name, &named));
	CHECK(held.st_dev == was.st_dev);
	CHECK(held.st_ino == was.st_ino && named.st_ino == was.st_ino && named.st_nlink == held.st_nlink);
}

// Most kernels give a link to a changed host file another number from the start.
static int shows_number(const char *link, struct stat was) { return status(OK(open(link, O_RDONLY))).st_ino == was.st_ino; }

// Each restore finds one more changed file, whose number comes from another layer.
static void numbers(void) {
	int a = OK(open("a", O_RDWR | O_TRUNC));
	struct stat first = status(a);
	await_cuts();
	checkpoint();
	keeps(a, "a", first);
	int b = OK(open("b", O_RDONLY));
	struct stat second = status(b), own = status(create("own", ""));
	CHECK(!rename("b", "renamed") && !link("renamed", "link") && second.st_ino != first.st_ino);
	int alike = shows_number("link", second);
	checkpoint();
	struct stat unchanged;
	OK(stat("c", &unchanged));
	checkpoint();
	keeps(a, "a", first), keeps(b, "renamed", second), keeps(b, alike ? "link" : "renamed", second);
	keeps(OK(open("own", O_RDONLY)), "own", own), keeps(OK(open("c", O_RDONLY)), "c", unchanged);
	put(a, "written");
	CHECK(gives(OK(open("a", O_RDONLY)), "written") && !close(a) && !close(b));
	checkpoint();
	CHECK(gives(OK(open("a", O_RDONLY)), "written") && !unlink("a") && access("a", F_OK));
}

// A changed file keeps its number at no cost to the others, by which a tree walk finds its way back and the loader knows its libraries.
static void numbers_of_the_rest(void) {
	struct stat place, unchanged, now;
	char b[8];
	await_cuts();
	int a = OK(open("a", O_RDWR | O_APPEND));
	put(a, "more");
	CHECK(!fallocate(a, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096) && !fchown(a, 7, 8) && !fchmod(a, 02750) && !fsetxattr(a, "user.a", "value", 5, 0));
	CHECK(!stat(".", &place) && !stat("b", &unchanged));
	for (int i = 0; i < 3; i++) {
		struct stat was = status(a);
		checkpoint();
		keeps(a, "a", was), keeps(OK(open("b", O_RDONLY)), "b", unchanged), keeps(OK(open(".", O_RDONLY)), ".", place);
		CHECK(!stat(".", &now) && !memcmp(&now.st_mtim, &place.st_mtim, sizeof now.st_mtim));
		now = status(a);
		CHECK(now.st_uid == 7 && now.st_gid == 8 && now.st_mode == was.st_mode && now.st_size == was.st_size && now.st_blocks <= was.st_blocks);
		CHECK(!memcmp(&now.st_mtim, &was.st_mtim, sizeof now.st_mtim) && fgetxattr(a, "user.a", b, sizeof b) == 5 && !memcmp(b, "value", 5));
		CHECK(pread(a, b, 2, 4095) == 2 && !memcmp(b, "\0o", 2) && pread(a, b, 5, was.st_size - 5) == 5 && !memcmp(b + 1, "more", 4));
		put(a, "more");
		CHECK(status(a).st_size == was.st_size + 4);
	}
}

// The held file has these names, and is all that has changed at each restore.
static void rest_stays(int fd, const char *name, const char *link) {
	struct stat place, unchanged, now, was = status(fd);
	CHECK(!stat(".", &place) && !stat("c", &unchanged));
	int alike = shows_number(link, was);
	for (int i = 0; i < 2; i++) {
		checkpoint();
		keeps(fd, name, was), keeps(fd, alike ? link : name, was), keeps(OK(open("c", O_RDONLY)), "c", unchanged), keeps(OK(open(".", O_RDONLY)), ".", place);
		CHECK(!stat(".", &now) && !memcmp(&now.st_mtim, &place.st_mtim, sizeof now.st_mtim) && status(fd).st_nlink == was.st_nlink);
		char byte;
		CHECK(pwrite(fd, &"12"[i], 1, 0) == 1 && read(OK(open(link, O_RDONLY)), &byte, 1) == 1 && byte == "12"[i]);
	}
}

static int hold(const char *name) {
	await_cuts();
	return OK(open(name, O_RDWR | O_TRUNC));
}

static void rest_after_a_rename(void) {
	int a = hold("a");
	OK(rename("a", "b"));
	rest_stays(a, "b", "b");
	CHECK(access("a", F_OK) && !unlink("b") && access("b", F_OK));
}

// The new name is far from the old, and among very many others.
static void rest_after_a_rename_into_a_multitude(void) {
	int a = hold("a");
	CHECK(!rename("a", "/usr/a") && !system("cd /usr && seq 10001 | xargs touch"));
	rest_stays(a, "/usr/a", "/usr/a");
}

// As a log is rotated.
static void rest_after_a_rotation(void) {
	int a = hold("a");
	CHECK(!mkdir("old", 0555) && !rename("a", "old/a.1"));
	int next = create("a", "next");
	struct stat was = status(next);
	rest_stays(a, "old/a.1", "old/a.1");
	keeps(next, "a", was);
	CHECK(gives(OK(open("a", O_RDONLY)), "next"));
}

static void rest_after_a_link(void) {
	int a = hold("a");
	CHECK(!link("a", "/usr/other") && !unlink("b") && !link("a", "b"));
	int b = OK(open("b", O_RDONLY));
	struct stat was = status(b);
	rest_stays(a, "a", "/usr/other");
	keeps(b, "b", was);
	CHECK(gives(b, "2"));
}

static void rest_after_a_directory_moved(void) {
	int a = hold("a");
	CHECK(!rename(dir, "/usr/elsewhere") && !rename("a", "z"));
	int b = OK(open("b", O_RDWR));
	struct stat was = status(b);
	rest_stays(a, "z", "z");
	keeps(b, "b", was);
	CHECK(access("a", F_OK) && access(dir, F_OK));
}

// bury moves a host file below its own name, from where it cannot be copied again.
static void bury(const char *name, const char *below) { CHECK(!rename(name, "z") && !mkdir(name, 0755) && !rename("z", below)); }

static void exchange(const char *one, const char *other) { OK(renameat2(AT_FDCWD, one, AT_FDCWD, other, RENAME_EXCHANGE)); }

// renumbered reports whether an unchanged file has another number, which shows that the copies were marked.
static int renumbered(struct stat c) { return status(OK(open("c", O_RDONLY))).st_ino != c.st_ino; }

// One lies below its old name, and two below each other's.
static void rest_beside_buried_files(void) {
	int a = hold("a"), b = OK(open("b", O_RDWR)), f = OK(open("f", O_RDWR));
	struct stat second = status(b), third = status(f);
	bury("a", "a/old");
	CHECK(!rename("b", "y") && !rename("f", "z") && !mkdir("b", 0755) && !mkdir("f", 0755) && !rename("y", "f/b") && !rename("z", "b/f"));
	rest_stays(a, "a/old", "a/old");
	keeps(b, "f/b", second), keeps(f, "b/f", third);
	CHECK(!system("! ls -A . /usr | grep stet"));
}

static void rest_after_many_lost_their_directory(void) {
	int a = hold("crowd/0"), b = OK(open("crowd/1", O_RDWR));
	struct stat second = status(b), top, now;
	CHECK(!rename("crowd/0", "y") && !rename("crowd/1", "z") && !system("rm -r crowd") && !mkdir("crowd", 0755) && !stat("/usr", &top));
	rest_stays(a, "y", "y");
	keeps(b, "z", second);
	CHECK(!system("! ls -A . /usr | grep stet") && !rmdir("crowd") && !stat("/usr", &now));
	CHECK(now.st_nlink == top.st_nlink && !memcmp(&now.st_mtim, &top.st_mtim, sizeof now.st_mtim));
}

// Two are copied again before the third, which the host has made private, is found to be impossible.
static void numbers_after_an_exchange(void) {
	int a = hold("a"), b = OK(open("b", O_RDWR | O_TRUNC)), third = OK(open("f", O_RDWR));
	struct stat first = status(a), second = status(b), last = status(third), c = status(OK(open("c", O_PATH)));
	put(a, "first"), put(b, "second");
	exchange("a", "b");
	checkpoint(), checkpoint();
	keeps(a, "b", first), keeps(b, "a", second), keeps(third, "f", last);
	CHECK(gives(OK(open("b", O_RDONLY)), "first") && gives(OK(open("a", O_RDONLY)), "second") && !system("! ls -A . /usr | grep stet") && renumbered(c));
}

// Three go round, and one has a further name.
static void rest_after_an_exchange(void) {
	int a = hold("a"), b = OK(open("b", O_RDWR | O_TRUNC)), third = OK(open("program", O_RDONLY));
	struct stat second = status(b), last = status(third);
	put(b, "second");
	exchange("a", "b"), exchange("a", "program");
	OK(link("b", "other"));
	rest_stays(a, "b", "other");
	keeps(b, "program", second), keeps(third, "a", last);
	CHECK(gives(OK(open("program", O_RDONLY)), "second") && !system("! ls -A . /usr | grep stet"));
	CHECK(!unlink("a") && !unlink("b") && !unlink("program") && access("a", F_OK) && access("b", F_OK) && access("program", F_OK));
}

// The circle closes through a link.
static void rest_after_an_exchange_of_links(void) {
	int a = hold("a"), b = OK(open("b", O_RDWR | O_TRUNC));
	struct stat second = status(b);
	put(b, "second");
	CHECK(!rename("a", "y") && !rename("b", "z") && !link("y", "b") && !link("z", "a"));
	rest_stays(a, "y", "b");
	keeps(b, "z", second);
	CHECK(gives(OK(open("a", O_RDONLY)), "second") && !system("! ls -A . /usr | grep stet"));
}

static void rest_beside_a_large_file(void) {
	int a = hold("a");
	char b[4];
	OK(fallocate(a, 0, 0, 65 << 20));
	for (long at = 1; at < 40; at++) CHECK(pwrite(a, "far", 4, at << 27) == 4); // more extents than an inode holds
	CHECK(!fsync(a) && !link("a", "other"));
	struct stat was = status(a);
	rest_stays(a, "a", "other");
	OK(unlink("other"));
	rest_stays(a, "a", "a");
	CHECK(status(a).st_size == was.st_size && status(a).st_blocks >= 65 << 11);
	for (long at = 1; at < 40; at++) CHECK(pread(a, b, 4, at << 27) == 4 && !strcmp(b, "far"));
}

enum { CROWD = 300 };

static char *member(int i) {
	char *name;
	OK(asprintf(&name, "crowd/%d", i));
	return name;
}

static void rest_beside_many_files(void) {
	int a = hold("a"), fds[CROWD];
	struct stat was[CROWD];
	for (int i = 0; i < CROWD; i++) put(fds[i] = OK(open(member(i), O_RDWR | O_TRUNC)), member(i)), was[i] = status(fds[i]);
	rest_stays(a, "a", "a");
	for (int i = 0; i < CROWD; i++) keeps(fds[i], member(i), was[i]);
	for (int i = 0; i < CROWD; i++) CHECK(!lseek(fds[i], 0, SEEK_SET) && gives(fds[i], member(i)));
}

static void many_leases(void) {
	int fds[CROWD];
	await_cuts();
	for (int i = 0; i < CROWD; i++) CHECK(!fcntl(fds[i] = OK(open(member(i), O_RDONLY)), F_SETLEASE, F_RDLCK) && !flock(fds[i], LOCK_EX) && !unlink(member(i)));
	checkpoint(), checkpoint();
	for (int i = 0; i < CROWD; i++) CHECK(fcntl(fds[i], F_GETLEASE) == F_RDLCK && flock(OK(open(self(fds[i]), O_RDONLY)), LOCK_EX | LOCK_NB) == -1);
}

// The one that has the other's old name comes first in the cut.
static void rest_after_a_succession(void) {
	int b = hold("b"), a = OK(open("a", O_RDWR | O_TRUNC));
	struct stat was = status(a);
	put(a, "first");
	CHECK(!rename("a", "z") && !rename("b", "a"));
	rest_stays(b, "a", "a");
	keeps(a, "z", was);
	CHECK(gives(OK(open("z", O_RDONLY)), "first") && access("b", F_OK));
}

static void rest_after_a_directory_took_the_name(void) {
	int a = hold("a");
	CHECK(!rename("a", "z") && !mkdir("a", 0755) && !close(create("a/inside", "kept")));
	rest_stays(a, "z", "z");
	CHECK(gives(OK(open("a/inside", O_RDONLY)), "kept"));
	struct stat was = status(a);
	OK(rename("z", "a/z"));
	checkpoint(), checkpoint();
	keeps(a, "a/z", was);
}

// As pip upgrades a package that is in use.
static void rest_after_a_package_was_replaced(void) {
	struct stat was, now;
	await_cuts();
	char *at = map("crowd/0", MAP_SHARED);
	int fd = OK(open("crowd/1", O_RDONLY));
	CHECK(!stat("c", &was) && !rename("crowd", "~rowd") && !system("rm -r ./~rowd") && !mkdir("crowd", 0755));
	checkpoint(), checkpoint();
	CHECK(!stat("c", &now) && now.st_ino == was.st_ino && *at == 'o' && gives(fd, "o"));
}

// The search for its other name goes all the way down.
static void rest_beside_a_deep_tree(void) {
	int a = hold("a");
	for (int i = 0; i < 300; i++) CHECK(!mkdir("n", 0755) && !chdir("n"));
	OK(rename(strcat(strcpy(malloc(4096), dir), "/a"), "z"));
	OK(link("z", "other"));
	OK(rename("z", strcat(strcpy(malloc(4096), dir), "/z")));
	OK(chdir(dir));
	rest_stays(a, "z", "z");
}

// Blocks that were set aside are what lets a mapping be written on a full disk.
static void reserve(void) {
	const int inside = 4 << 20, beyond = 2 << 20;
	int a = hold("a");
	CHECK(!fallocate(a, 0, 0, inside) && !fallocate(a, FALLOC_FL_KEEP_SIZE, inside, beyond));
	rest_stays(a, "a", "a");
	CHECK(status(a).st_size == inside && status(a).st_blocks * 512 >= inside + beyond);
}

// The inode and the one block beside it are both full, and most other orders do not fit.
static void packed_attributes(void) {
	static char b[1 << 16];
	char name[16];
	int a = hold("a"), n = 0;
	checkpoint();
	OK(fsetxattr(a, "user.a", b, 64, 0));
	OK(fsetxattr(a, "user.b", b, 3000, 0));
	for (int size = 32; size >= 0; size--)
		while (sprintf(name, "user.%d", n), !fsetxattr(a, name, b, size, 0)) n++;
	long listed = flistxattr(a, b, sizeof b);
	for (int i = 0; i < 3; i++) rest_stays(a, "a", "a");
	CHECK(flistxattr(a, b, sizeof b) == listed);
}

// The mode's group bits are the list's mask, and a change of owner would take the capability away.
static void rights(void) {
	static const unsigned list[] = {2, 0x60001, -1, 0x40002, 9, 0x00004, -1, 0x40010, -1, 0x00020, -1}, capability[] = {0x02000001, 1 << 13, 0, 0, 0};
	char b[64];
	int a = hold("a");
	put(a, "one");
	CHECK(!fchown(a, 7, 8) && !fsetxattr(a, "system.posix_acl_access", list, sizeof list, 0) && !fchmod(a, 04640));
	CHECK(!fsetxattr(a, "security.capability", capability, sizeof capability, 0) && !rename("a", "z"));
	checkpoint(), checkpoint();
	CHECK(status(a).st_mode == (S_IFREG | 04640) && fgetxattr(a, "system.posix_acl_access", b, sizeof b) == sizeof list && !memcmp(b, list, sizeof list));
	CHECK(fgetxattr(a, "security.capability", b, sizeof b) == sizeof capability && !memcmp(b, capability, sizeof capability));
}

// A restore finds the file's deleted name by the number of its copy.
static void numbers_with_a_deleted_name(void) {
	await_cuts();
	int a = OK(open("a", O_RDWR | O_TRUNC));
	struct stat was = status(a);
	OK(link("a", "other"));
	int other = OK(open("other", O_RDONLY));
	OK(unlink("other"));
	checkpoint(), checkpoint();
	put(a, "written");
	keeps(a, "a", was);
	CHECK(gives(other, "written"));
}

// The file has its old path, but in a directory that hides the host's.
static void numbers_in_a_new_directory(void) {
	await_cuts();
	int a = OK(open("a", O_RDWR | O_TRUNC));
	struct stat was = status(a);
	CHECK(!rename(dir, "/usr/elsewhere") && !mkdir(dir, 0755) && !chdir(dir) && !rename("/usr/elsewhere/a", "a"));
	put(a, "written");
	checkpoint(), checkpoint();
	keeps(a, "a", was);
	CHECK(gives(OK(open("a", O_RDONLY)), "written"));
}

// An overlay has an inode for each name of a host file, with the same number.
static void watched_links(void) {
	struct inotify_event e;
	int fd = OK(inotify_init1(IN_NONBLOCK)), only = OK(inotify_init1(IN_NONBLOCK));
	const char *names[] = {"c", "d", "e"};
	for (int i = 0; i < 3; i++) CHECK(open(names[i], O_PATH) > 0 && inotify_add_watch(fd, names[i], IN_OPEN) == i + 1);
	OK(inotify_add_watch(only, "d", IN_OPEN));
	await_cuts();
	checkpoint(), checkpoint();
	for (int i = 0; i < 3; i++) {
		OK(open(names[i], O_RDONLY));
		CHECK(read(fd, &e, sizeof e) == sizeof e);
		CHECK(e.wd == i + 1);
		CHECK(!events(fd));
		CHECK((read(only, &e, sizeof e) > 0) == (i == 1));
	}
}

// A watch follows the file through its copy, and through the restores that number it.
static void watched_copy(void) {
	struct inotify_event e;
	int fd = OK(inotify_init1(IN_NONBLOCK)), wd = OK(inotify_add_watch(fd, "a", IN_MODIFY));
	await_cuts();
	int a = OK(open("a", O_RDWR));
	for (int i = 0; i < 3; i++) {
		checkpoint();
		put(a, "x");
		CHECK(read(fd, &e, sizeof e) == sizeof e && e.wd == wd && e.mask == IN_MODIFY && !events(fd));
	}
	OK(unlink("a"));
	checkpoint(), checkpoint();
	put(a, "x");
	CHECK(read(fd, &e, sizeof e) == sizeof e && e.wd == wd && e.mask == IN_MODIFY);
}

// Only a file's owner may ask for O_NOATIME, and a deleted host file comes back as a stranger's.
static void owners_flags(void) {
	await_cuts();
	int fd = OK(open("a", O_RDONLY | O_NOATIME));
	OK(unlink("a"));
	checkpoint(), checkpoint();
	CHECK(fcntl(fd, F_GETFL) & O_NOATIME && read(fd, &(char){0}, 1) == 1);
}

static void owners_lease(void) {
	await_cuts();
	int fd = OK(open("a", O_RDONLY));
	CHECK(!fcntl(fd, F_SETLEASE, F_RDLCK) && !unlink("a"));
	checkpoint(), checkpoint();
	CHECK(read(fd, &(char){0}, 1) == 1);
}

// Both have the same content, and so become one build on a host that has others.
static void locked_twins(void) {
	int a = OK(open("a", O_RDONLY)), b = OK(open("b", O_RDONLY)), second_a = OK(open("a", O_RDONLY)), second_b = OK(open("b", O_RDONLY));
	CHECK(!flock(a, LOCK_EX) && !flock(b, LOCK_EX));
	await_cuts();
	checkpoint(), checkpoint();
	CHECK(flock(second_a, LOCK_EX | LOCK_NB) == -1 && !flock(a, LOCK_UN) && flock(second_b, LOCK_EX | LOCK_NB) == -1);
	CHECK(!flock(second_a, LOCK_EX | LOCK_NB) && !flock(b, LOCK_UN) && !flock(second_b, LOCK_EX | LOCK_NB));
}

static void leased_and_deleted(void) {
	await_cuts();
	int fd = OK(open("a", O_RDONLY));
	char byte;
	struct stat was = status(fd);
	CHECK(!fcntl(fd, F_SETLEASE, F_RDLCK) && !unlink("a"));
	checkpoint(), checkpoint();
	struct stat now = status(fd);
	CHECK(fcntl(fd, F_GETLEASE) == F_RDLCK && read(fd, &byte, 1) == 1 && byte == 'o' && fchmod(fd, 0666) == -1);
	CHECK(now.st_mode == was.st_mode && !memcmp(&now.st_mtim, &was.st_mtim, sizeof now.st_mtim) && !fcntl(fd, F_SETLEASE, F_UNLCK));
}

static void leased_copy(void) {
	await_cuts();
	int fd = OK(open("a", O_RDWR));
	OK(fcntl(fd, F_SETLEASE, F_WRLCK));
	checkpoint(), checkpoint();
	CHECK(fcntl(fd, F_GETLEASE) == F_WRLCK);
}

// The host's file has been changed while it runs, and is open besides.
static void running_copy(void) {
	await_cuts();
	int fd = OK(open("program", O_RDONLY));
	OK(chmod("program", 0700));
	struct stat was = status(fd), exe;
	checkpoint(), checkpoint();
	CHECK(status(fd).st_ino == was.st_ino && !stat("/proc/self/exe", &exe) && exe.st_ino == was.st_ino);
}

static void locked_original(void) {
	await_cuts();
	int fd = OK(open("a", O_RDONLY));
	char *at = mmap(0, 8192, PROT_READ, MAP_SHARED, fd, 0);
	OK(flock(fd, LOCK_EX));
	write_to("a", 0, "new");
	checkpoint(), checkpoint();
	CHECK(*at == 'o' && flock(OK(open("a", O_RDONLY)), LOCK_EX | LOCK_NB) == -1 && read(fd, at = malloc(1), 1) == 1 && *at == 'n');
}

static void fill(int filler) {
	for (long size = 1L << 32, at = 0; size >= 4096; size /= 2)
		while (!fallocate(filler, 0, at, size)) at += size;
}

// A new copy, or the mark on one that cannot be made again, has to fit beside the actor's own attributes on a disk that is full.
static void without_room(off_t length, int marked) {
	static char b[1 << 16];
	await_cuts();
	int a = OK(open("a", O_RDWR)), other = OK(open("b", O_RDWR)), filler = create("/tmp/filler", "");
	struct stat first = status(a);
	OK(fallocate(a, 0, 0, length));
	struct stat c = status(OK(open("c", O_PATH)));
	OK(fsetxattr(a, "user.a", b, 32, 0));
	for (int size = 4096, n = 0; size >= 0; size--)
		while (sprintf(b, "user.%d", n++), !fsetxattr(other, b, b, size, 0)) {}
	fill(filler);
	long listed = flistxattr(other, b, sizeof b);
	checkpoint(), checkpoint();
	keeps(a, "a", first);
	CHECK(flistxattr(other, b, sizeof b) == listed && renumbered(c) == marked);
}

static void numbers_without_room(void) { without_room(8192, 0); }
static void large_without_room(void) { without_room(65 << 20, 0); }
static void marks_without_room(void) { without_room(65 << 20, 1); }

static void rename_without_room(void) {
	int a = hold("a"), filler = create("/tmp/filler", "");
	CHECK(!fallocate(a, 0, 0, 8 << 20) && !rename("a", "z") && !link("z", "/usr/other"));
	fill(filler);
	rest_stays(a, "z", "/usr/other");
	CHECK(pwrite(a, "end", 3, (8 << 20) - 3) == 3 && status(a).st_blocks * 512 >= 8 << 20);
}

// The largest size there is, a block map in place of extents, flags, a mapping, and no content at all.
static void odd_shapes(void) {
	const off_t huge = (16L << 40) - 4096;
	int a = hold("a"), sparse = OK(open("b", O_RDWR | O_TRUNC)), mapped = OK(open("crowd/0", O_RDWR | O_TRUNC)), flags;
	int indirect = OK(open("crowd/1", O_RDWR | O_TRUNC)), plain = FS_NODUMP_FL | FS_SYNC_FL | FS_NOATIME_FL;
	CHECK(pwrite(sparse, "z", 1, huge - 1) == 1 && !ioctl(indirect, FS_IOC_SETFLAGS, &plain) && pwrite(indirect, "i", 1, 5L << 30) == 1 && !ftruncate(mapped, 5000));
	char *at = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0), byte;
	static char large[3000];
	CHECK(!fsetxattr(sparse, "user.large", large, sizeof large, 0) && !fsetxattr(indirect, "user.large", large, sizeof large, 0) && !fsync(sparse));
	struct stat was[] = {status(sparse), status(indirect)};
	for (int i = 0; i < 2; i++) {
		at[4999] = 'a' + i;
		CHECK(!ftruncate(a, 0));
		rest_stays(a, "a", "a");
		keeps(sparse, "b", was[0]), keeps(indirect, "crowd/1", was[1]);
		CHECK(status(sparse).st_size == huge && status(sparse).st_blocks == was[0].st_blocks && status(indirect).st_blocks == was[1].st_blocks);
		CHECK(pread(sparse, &byte, 1, huge - 1) == 1 && byte == 'z' && pread(indirect, &byte, 1, 5L << 30) == 1 && byte == 'i');
		CHECK(!ioctl(indirect, FS_IOC_GETFLAGS, &flags) && flags == plain && pread(mapped, &byte, 1, 4999) == 1 && byte == 'a' + i);
		CHECK(fgetxattr(indirect, "user.large", large, sizeof large) == sizeof large);
	}
}

static void use_up_inodes_and_blocks(void) {
	int filler = create("/tmp/filler", "");
	char name[32];
	for (int n = 0; sprintf(name, "/tmp/%d", n), !mknod(name, S_IFREG, 0); n++) {}
	fill(filler);
}

// They share one block of attributes.
static void many_without_inodes(void) {
	static char large[2000], name[32];
	int a = hold("a"), fds[CROWD];
	struct stat was[CROWD];
	put(a, "x");
	for (int i = 0; i < CROWD; i++) {
		put(fds[i] = OK(open(member(i), O_RDWR | O_TRUNC)), member(i)), was[i] = status(fds[i]), sprintf(name, "crowd/n%d", i);
		CHECK(!fsetxattr(fds[i], "user.a", large, sizeof large, 0) && !fsetxattr(fds[i], "user.b", large, 1000, 0) && !rename(member(i), name));
	}
	use_up_inodes_and_blocks();
	rest_stays(a, "a", "a");
	for (int i = 0; i < CROWD; i++) sprintf(name, "crowd/n%d", i), keeps(fds[i], name, was[i]);
	for (int i = 0; i < CROWD; i++) CHECK(!lseek(fds[i], 0, SEEK_SET) && gives(fds[i], member(i)));
}

// The directory in which the first restore sets the names aside grows, beyond what the actor could take.
static void linked_without_inodes(void) {
	int a = hold("a");
	char name[32];
	put(a, "x");
	for (int i = 0; i < 3000; i++) sprintf(name, "link%d", i), OK(link("a", name));
	use_up_inodes_and_blocks();
	rest_stays(a, "a", name);
}

// The only free inodes in a restore are the volume's spare ones, just below the socket's.
static void socket_without_inodes(void) {
	struct sockaddr_un at = {AF_UNIX, "/tmp/s"};
	struct stat was, now;
	CHECK(!bind(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&at, sizeof at) && !stat(at.sun_path, &was));
	use_up_inodes_and_blocks();
	await_cuts();
	checkpoint();
	CHECK(!stat(at.sun_path, &now) && now.st_ino == was.st_ino);
}

int main(int argc, char **argv) {
	scenario all[] = {S(overwritten), S(truncated), S(moved), S(upgraded), S(packaged), S(deleted), S(numbers), S(watched_links),
		S(watched_copy), S(owners_flags), S(owners_lease), S(locked_twins), S(locked_original), S(leased_copy), S(running_copy), S(numbers_without_room),
		S(large_without_room), S(marks_without_room), S(numbers_of_the_rest), S(numbers_in_a_new_directory), S(numbers_with_a_deleted_name),
		S(rest_after_a_rename), S(rest_after_a_rotation), S(rest_after_a_link), S(rest_after_a_directory_moved), S(numbers_after_an_exchange),
		S(leased_and_deleted), S(reserve), S(rename_without_room), S(packed_attributes), S(rights), S(rest_beside_a_large_file), S(rest_beside_many_files),
		S(many_leases), S(rest_after_a_succession), S(rest_after_a_directory_took_the_name), S(rest_after_a_package_was_replaced), S(rest_beside_a_deep_tree),
		S(rest_after_an_exchange), S(rest_after_an_exchange_of_links), S(odd_shapes), S(many_without_inodes), S(linked_without_inodes), S(socket_without_inodes),
		S(rest_beside_buried_files), S(rest_after_a_rename_into_a_multitude), S(rest_after_many_lost_their_directory)};
	OK(chdir(dir = argv[2]));
	for (unsigned i = 0; i < sizeof all / sizeof *all; i++)
		if (!strcmp(argv[1], all[i].name)) return all[i].run(), 0;
	CHECK(!"a known scenario");
}
