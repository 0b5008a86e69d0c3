// least_stack SIZE takes a signal on a stack of that size, after a line has come.
static void ignore(int unused) {}

int main(int argc, char **argv) {
	static char stack[8192];
	CHECK(!sigaltstack(&(stack_t){stack, 0, atoi(argv[1])}, NULL) && !sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_ONSTACK}, NULL));
	CHECK(dprintf(1, "ready\n") > 0 && getchar() == '\n' && !raise(SIGUSR1));
}
