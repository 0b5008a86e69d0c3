// The actor changes host files that it holds. They are in the directory that is the second argument.
#include "kinds.h"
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
	CHECK(held.st_ino == was.st_ino && named.st_ino == was.st_ino && named.st_nlink == held.st_nlink);
}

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
	checkpoint();
	struct stat unchanged;
	OK(stat("c", &unchanged));
	checkpoint();
	keeps(a, "a", first), keeps(b, "renamed", second), keeps(b, "link", second);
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
	int a = OK(open("a", O_RDONLY)), b = OK(open("b", O_RDONLY));
	CHECK(!flock(a, LOCK_EX) && !flock(b, LOCK_EX));
	await_cuts();
	checkpoint(), checkpoint();
	CHECK(!flock(a, LOCK_UN) && !flock(b, LOCK_UN));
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

// A new copy, or the mark on one that has been renamed, has to fit beside the actor's own attributes on a disk that is full.
static void without_room(const char *name) {
	static char b[1 << 16];
	await_cuts();
	int a = OK(open("a", O_RDWR)), other = OK(open("b", O_RDWR)), filler = create("/tmp/filler", "");
	struct stat first = status(a);
	OK(rename("a", name));
	OK(fsetxattr(a, "user.a", b, 32, 0));
	for (int size = 4096, n = 0; size >= 0; size--)
		while (sprintf(b, "user.%d", n++), !fsetxattr(other, b, b, size, 0)) {}
	for (long size = 1L << 32, at = 0; size >= 4096; size /= 2)
		while (!fallocate(filler, 0, at, size)) at += size;
	long listed = flistxattr(other, b, sizeof b);
	checkpoint(), checkpoint();
	keeps(a, name, first);
	CHECK(flistxattr(other, b, sizeof b) == listed);
}

static void numbers_without_room(void) { without_room("a"); }
static void marks_without_room(void) { without_room("z"); }

int main(int argc, char **argv) {
	scenario all[] = {S(overwritten), S(truncated), S(moved), S(upgraded), S(packaged), S(deleted), S(numbers), S(watched_links),
		S(watched_copy), S(owners_flags), S(owners_lease), S(locked_twins), S(locked_original), S(leased_copy), S(running_copy), S(numbers_without_room),
		S(marks_without_room), S(numbers_of_the_rest), S(numbers_in_a_new_directory), S(numbers_with_a_deleted_name)};
	OK(chdir(dir = argv[2]));
	for (unsigned i = 0; i < sizeof all / sizeof *all; i++)
		if (!strcmp(argv[1], all[i].name)) return all[i].run(), 0;
	CHECK(!"a known scenario");
}
