// Holds the host's directory argv[2] in every way, and goes on after the test has changed that.
#include <sys/inotify.h>

#include "sandbox.h"

static char *top;

static char *at(const char *rest) {
	char *path;
	CHECK(asprintf(&path, "%s%s", top, rest) > 0);
	return path;
}

static void await_next_host(void) {
	char c;
	dprintf(1, "ready\n");
	CHECK(read(0, &c, 1) == 1);
}

static void hold(const char *dir) {
	static const int ways[] = {O_RDONLY, O_DIRECTORY | O_NOFOLLOW, O_PATH, O_PATH | O_NOFOLLOW};
	char entry[32];
	int watcher = inotify_init();
	CHECK(!chdir(dir));
	for (const char **name = (const char *[]){".", "sub", NULL}; *name; name++) {
		for (int i = 0; i < 4; i++) CHECK(open(*name, ways[i]) >= 0);
		CHECK(getdents64(open(*name, O_RDONLY), entry, sizeof entry) > 0 && inotify_add_watch(watcher, *name, IN_DELETE_SELF) > 0);
		if (!fork()) _exit(close(1) || close(2) || chdir(*name) || pause());
	}
	CHECK(open("sub/file", O_RDONLY) >= 0);
}

static void held(void) {
	int file = open(at("/sub/file"), O_RDONLY);
	char text[5] = {0};
	hold(top);
	await_next_host();
	CHECK(read(file, text, 4) == 4 && !strcmp(text, "host"));
}

static void written(void) {
	put(at("/sub/mine"), "mine");
	CHECK(!mkdir(at("/own"), 0755));
	put(at("/own/mine"), "mine");
	held();
	CHECK(!strcmp(get(at("/sub/mine")), "mine") && !strcmp(get(at("/own/mine")), "mine"));
	struct dirent **names;
	CHECK(scandir(top, &names, NULL, alphasort) == 4);
}

static void bound(void) {
	enter(0, CLONE_NEWNS);
	put("/app/file", "covered"), put("/mnt/covered", "covered");
	bind_at(top, "/mnt", MS_RDONLY), bind_at(at("/sub/file"), "/app/file", MS_RDONLY);
	hold("/mnt");
	CHECK(!mount("none", "/mnt/sub", "tmpfs", 0, NULL));
	await_next_host();
	CHECK(access("/mnt/covered", F_OK) && strcmp(get("/app/file"), "covered"));
	FAILS(open("/app/file", O_WRONLY), EROFS);
}

static void covered(void) {
	enter(0, CLONE_NEWNS);
	CHECK(!mount("none", top, "tmpfs", 0, NULL));
	put(at("/mine"), "mine");
	int file = open(at("/mine"), O_RDONLY);
	await_next_host();
	char text[5] = {0};
	CHECK(read(file, text, 4) == 4 && !strcmp(text, "mine") && access(at("/sub/file"), F_OK));
	dprintf(1, access(at("/mine"), F_OK) ? "unmounted\n" : "still mounted\n");
}

static void ruled(void) {
	int set = ruleset(READ_DIR, 0, 0);
	allow(set, top, READ_DIR), allow(set, at("/sub"), READ_DIR);
	restrict_to(set);
	await_next_host();
	FAILS(open("/usr", O_RDONLY), EACCES);
}

int main(int argc, char **argv) {
	top = argv[2];
	return run_named((struct test[]){{"held", held}, {"written", written}, {"bound", bound}, {"covered", covered}, {"ruled", ruled}}, (char *[]){argv[0], argv[1], "0"});
}
