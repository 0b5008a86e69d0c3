// Landlock's domains and rulesets.
#include "sandbox.h"

static int bind_port(int port) { return bind(socket(AF_INET, SOCK_STREAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(port)}, 16); }

static void rules(void) {
	CHECK(!mkdir("/app/open", 0777));
	put("/app/open/a", "a"), put("/app/open/b", "b"), put("/app/shut", "c");
	int set = ruleset(READ | WRITE | TRUNCATE, BIND, 0), earlier = open("/app/shut", O_RDWR);
	allow(set, "/app/open", READ | WRITE), allow(set, "/proc", READ), allow(set, "/etc/passwd", READ);
	CHECK(!syscall(SYS_landlock_add_rule, set, 2, (uint64_t[]){BIND, 8080}, 0) && !rename("/app/open", "/app/moved"));
	checkpoint();
	restrict_to(set);
	allow(set = ruleset(WRITE, 0, 0), "/app/moved/a", WRITE);
	restrict_to(set);
	int later = open("/app/moved/a", O_RDWR);
	checkpoint();
	checkpoint();
	FAILS(open("/app/shut", O_RDONLY), EACCES);
	FAILS(open("/etc/group", O_RDONLY), EACCES);
	FAILS(open("/app/moved/b", O_WRONLY), EACCES);
	FAILS(ftruncate(later, 0), EACCES);
	FAILS(bind_port(8081), EACCES);
	CHECK(*get("/app/moved/b") && *get("/etc/passwd") && open("/app/moved/a", O_WRONLY) >= 0 && !ftruncate(earlier, 0) && !bind_port(8080));
}

static pid_t idle_child(void) {
	pid_t child = fork();
	if (!child) _exit(pause());
	return child;
}

static void *confined_thread(void *unused) {
	restrict_to(ruleset(READ, 0, 0));
	checkpoint();
	checkpoint();
	FAILS(open("/etc/passwd", O_RDONLY), EACCES);
	return unused;
}

static void family(void) {
	pthread_t thread;
	pid_t outside = idle_child();
	restrict_to(ruleset(0, 0, SIGNALS));
	pid_t inside = idle_child();
	CHECK(!pthread_create(&thread, NULL, confined_thread, NULL) && !pthread_join(thread, NULL));
	FAILS(kill(outside, SIGKILL), EPERM);
	CHECK(!kill(inside, SIGKILL) && *get("/etc/passwd"));
}

static void nested(void) {
	enter(0, CLONE_NEWNS | CLONE_NEWPID);
	descend();
	CHECK(!mount("none", "/mnt", "tmpfs", 0, NULL) && !mount("proc", "/proc", "proc", 0, NULL));
	put("/mnt/a", "a"), put("/mnt/b", "b");
	int set = ruleset(READ, 0, 0);
	allow(set, "/mnt/a", READ), allow(set, "/proc", READ);
	restrict_to(set);
	restore_twice();
	CHECK(*get("/mnt/a"));
	FAILS(open("/mnt/b", O_RDONLY), EACCES);
	FAILS(mount("none", "/tmp", "tmpfs", 0, NULL), EPERM);
}

static void inspector(void) {
	CHECK(!prctl(PR_SET_DUMPABLE, 1));
	restrict_to(ruleset(TRUNCATE, 0, 0));
	int maps = open("/proc/self/maps", O_RDONLY), memory = open("/proc/self/mem", O_RDWR), copy = 0;
	CHECK(open("/proc/self/environ", O_RDONLY) >= 0);
	checkpoint();
	CHECK(read(maps, &copy, 1) == 1 && pread(memory, &copy, sizeof copy, (off_t)&memory) == sizeof copy && copy == memory);
}

int main(int argc, char **argv) {
	return run_named((struct test[]){
		{"rules", rules}, {"family", family}, {"nested", nested}, {"inspector", inspector},
	}, argv);
}
