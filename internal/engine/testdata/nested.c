// In each story an attach would make a chain of two debuggers. It is refused, and the actor is saved.
#include <sys/ptrace.h>

#define STORY(name) if (!strcmp(story, name))

static void denied(long result) { CHECK(result < 0 && errno == EPERM); }

// start returns a child once that has called run. It then waits for ever.
static pid_t start(void (*run)(const char *), const char *story) {
	int ends[2];
	CHECK(pipe(ends) == 0);
	pid_t child = fork();
	if (!child) {
		run(story);
		CHECK(write(ends[1], "", 1) == 1);
		for (;;) pause();
	}
	CHECK(close(ends[1]) == 0 && read(ends[0], &(char){0}, 1) == 1);
	return child;
}

static void inner(const char *story) {
	STORY("child_asks") denied(ptrace(PTRACE_TRACEME, 0, 0, 0));
}

static void middle(const char *story) {
	if (!strncmp(story, "child", 5)) {
		CHECK(ptrace(PTRACE_TRACEME, 0, 0, 0) == 0);
		denied(ptrace(PTRACE_SEIZE, start(inner, story), 0, 0));
	} else {
		CHECK(ptrace(PTRACE_SEIZE, start(inner, story), 0, 0) == 0);
	}
	STORY("debugger_asks") denied(ptrace(PTRACE_TRACEME, 0, 0, 0));
}

int main(int argc, char **argv) {
	const char *story = argv[1];
	pid_t child = start(middle, story);
	STORY("debugger_is_seized") denied(ptrace(PTRACE_SEIZE, child, 0, 0)), denied(ptrace(PTRACE_ATTACH, child, 0, 0));
	checkpoint();
}
