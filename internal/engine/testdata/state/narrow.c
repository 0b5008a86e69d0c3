// What makes 32-bit calls, or would have its calls sent back to it, fails at once and blocks no cut.
int main(void) {
	CHECK(prctl(78, 2, 0, 0, 0) == -1 && errno == EINVAL); // PR_FUTEX_HASH
	CHECK(prctl(65, 1, 0, 0, 0) == -1 && errno == EINVAL); // PR_SET_MDWE would keep every cut's code out.
	CHECK(prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, 0, 0, &(char){0}) == -1 && errno == EINVAL);
	pid_t child = fork();
	if (!child) for (;;) __asm__ volatile("int $0x80" : : "a"(1), "b"(0));
	int status;
	CHECK(waitpid(child, &status, 0) == child && WIFSIGNALED(status)); // SIGSYS, or SIGSEGV on a kernel without such calls.
	checkpoint();
}
