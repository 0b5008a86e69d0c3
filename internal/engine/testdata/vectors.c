// A tracer writes the extended registers of a stopped process, as a debugger does to call a function in it.
// The process has them when it goes on, with a checkpoint before the write and one after.
#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

enum { XMM7 = 160 + 7 * 16, COMPONENTS = 512, SSE = 2 };

int main(void) {
	static char area[1 << 16];
	struct iovec whole = {area, sizeof area};
	int status;
	pid_t child = fork();
	if (!child) {
		uint64_t value = 21;
		CHECK(!ptrace(PTRACE_TRACEME, 0, 0, 0));
		__asm__ volatile("movq %0, %%xmm7; int3; movq %%xmm7, %0" : "+r"(value) : : "xmm7");
		_exit(value);
	}
	CHECK(waitpid(child, &status, 0) == child && WIFSTOPPED(status));
	checkpoint();
	CHECK(!ptrace(PTRACE_GETREGSET, child, NT_X86_XSTATE, &whole) && area[XMM7] == 21 && area[COMPONENTS] & SSE);
	area[XMM7] = 42;
	CHECK(!ptrace(PTRACE_SETREGSET, child, NT_X86_XSTATE, &whole));
	checkpoint();
	CHECK(!ptrace(PTRACE_CONT, child, 0, 0) && waitpid(child, &status, 0) == child && status == 42 << 8);
}
