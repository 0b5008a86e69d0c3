// Once the FIFO has been opened, the child of a vfork asks to be traced, as gdb's does.
#include <sys/ptrace.h>

int main(void) {
	int status;
	CHECK(!mkfifo("/app/go", 0666) && dprintf(1, "ready\n") > 0 && open("/app/go", O_RDONLY) >= 0);
	if (!vfork()) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0));
	CHECK(wait(&status) > 0 && status == 0);
}
