// A program that queues signals until it may no more is saved, and finds them all in order.
int main(void) {
	sigset_t set;
	siginfo_t info;
	int sent = 0;
	CHECK(sigemptyset(&set) == 0 && sigaddset(&set, SIGRTMIN) == 0 && sigprocmask(SIG_BLOCK, &set, 0) == 0);
	while (sigqueue(getpid(), SIGRTMIN, (union sigval){sent}) == 0) CHECK(++sent <= 8192);
	CHECK(errno == EAGAIN);
	checkpoint();
	for (int i = 0; i < sent; i++) CHECK(sigtimedwait(&set, &info, &(struct timespec){0}) == SIGRTMIN && info.si_int == i);
	CHECK(sigtimedwait(&set, &info, &(struct timespec){0}) == -1);
}
