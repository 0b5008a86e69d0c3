// What the test programs need to make sandboxes.
#include <dirent.h>
#include <linux/capability.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/mount.h>
#include <sys/un.h>

#define FAILS(call, error) CHECK((call) == -1 && errno == (error))

static inline void put(const char *path, const char *text) {
	int fd = open(path, O_WRONLY | O_CREAT, 0644);
	CHECK(write(fd, text, strlen(text)) == (ssize_t)strlen(text) && !close(fd));
}

// get returns a file's text, which is never freed.
static inline char *get(const char *path) {
	char *text = calloc(1, 1 << 16);
	int fd = open(path, O_RDONLY), n = 0;
	CHECK(fd >= 0);
	for (int more; (more = read(fd, text + n, (1 << 16) - 1 - n)) > 0;) n += more;
	close(fd);
	return text;
}

// enter makes a user namespace in which the caller has the id inner, and other namespaces in that.
static inline void enter(int inner, int others) {
	char users[32], groups[32];
	sprintf(users, "%d %d 1", inner, geteuid());
	sprintf(groups, "%d %d 1", inner, getegid());
	CHECK(!prctl(PR_SET_DUMPABLE, 1) && !unshare(CLONE_NEWUSER | others));
	put("/proc/self/setgroups", "deny");
	put("/proc/self/uid_map", users);
	put("/proc/self/gid_map", groups);
}

static inline void await(pid_t child) {
	int status;
	CHECK(waitpid(child, &status, 0) == child && status == 0);
}

// descend returns only in a child. The parent ends as that does.
static inline void descend(void) {
	pid_t child = fork();
	if (!child) return;
	await(child);
	_exit(0);
}

static inline void bind_at(const char *source, const char *target, int flags) {
	CHECK(!mount(source, target, NULL, MS_BIND | MS_REC, NULL));
	CHECK(!flags || !mount(NULL, target, NULL, MS_BIND | MS_REMOUNT | MS_NODEV | flags, NULL));
}

static inline void drop_capabilities(void) {
	struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
	struct __user_cap_data_struct none[2] = {0};
	CHECK(!syscall(SYS_capset, &header, none));
}

// These are Landlock's.
enum { WRITE = 1 << 1, READ = 1 << 2, READ_DIR = 1 << 3, TRUNCATE = 1 << 14, BIND = 1, ABSTRACT_SOCKETS = 1, SIGNALS = 2 };

static inline int ruleset(uint64_t files, uint64_t network, uint64_t scopes) {
	int fd = syscall(SYS_landlock_create_ruleset, (uint64_t[]){files, network, scopes}, 24, 0);
	CHECK(fd >= 0);
	return fd;
}

static inline void allow(int set, const char *path, uint64_t rights) {
	int fd = open(path, O_PATH);
	CHECK(!syscall(SYS_landlock_add_rule, set, 1, (uint64_t[]){rights, fd}, 0) && !close(fd));
}

static inline void restrict_to(int set) { CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !syscall(SYS_landlock_restrict_self, set, 0) && !close(set)); }

// confinement returns what /proc says of the caller's ids and rights.
static inline char *confinement(void) {
	static const char *const keys[] = {"Uid", "Gid", "Groups", "NS", "Cap", "NoNewPrivs", "Seccomp"};
	char *all = get("/proc/self/uid_map");
	strcat(strcat(all, get("/proc/self/gid_map")), get("/proc/self/setgroups"));
	char *status = get("/proc/thread-self/status");
	for (char *line; (line = strsep(&status, "\n"));)
		for (size_t i = 0; i < sizeof keys / sizeof *keys; i++)
			if (!strncmp(line, keys[i], strlen(keys[i]))) strcat(strcat(all, line), "\n");
	return all;
}

// restore_twice also shows that what a restore has built can be saved.
static inline void restore_twice(void) {
	char *before = confinement();
	checkpoint();
	checkpoint();
	if (strcmp(before, confinement())) dprintf(2, "FAIL: confined as\n%s\nand then as\n%s", before, confinement());
}

struct test {
	const char *name;
	void (*run)(void);
};

// run_named runs the test that the first argument names, as the user that the second does.
static inline int run_named(const struct test *tests, char **argv) {
	CHECK(!chmod("/app", 0777) && !setgid(atoi(argv[2])) && !setuid(atoi(argv[2])));
	for (; strcmp(tests->name, argv[1]); tests++) {}
	tests->run();
	return 0;
}
