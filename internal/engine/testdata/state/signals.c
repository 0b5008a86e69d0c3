// Actions and pending signals survive in order, with their siginfo, and none is added.
static void handler(int sig, siginfo_t *info, void *context) {}
static void inside(int sig) { checkpoint(); }

int main(void) {
	struct sigaction act = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER}, got;
	sigaddset(&act.sa_mask, SIGQUIT);
	CHECK(sigaction(SIGUSR1, &act, 0) == 0 && signal(SIGPIPE, SIG_IGN) != SIG_ERR);
	CHECK(sigaction(SIGCHLD, &(struct sigaction){.sa_handler = SIG_DFL, .sa_flags = SA_NOCLDWAIT}, 0) == 0);
	sigset_t all, pending;
	sigfillset(&all);
	sigdelset(&all, SIGUSR2);
	sigprocmask(SIG_SETMASK, &all, 0);
	for (int i = 0; i < 30; i++) CHECK(sigqueue(getpid(), SIGRTMIN + 1, (union sigval){.sival_int = i}) == 0);
	// The engine rings with SIGURG, which must neither take nor add one.
	CHECK(pthread_sigqueue(pthread_self(), SIGURG, (union sigval){.sival_int = 71}) == 0);
	CHECK(sigqueue(getpid(), SIGURG, (union sigval){.sival_int = 72}) == 0);
	CHECK(raise(SIGPIPE) == 0 && kill(getpid(), SIGTSTP) == 0);

	signal(SIGUSR2, inside);
	raise(SIGUSR2);
	checkpoint();

	CHECK(sigaction(SIGUSR1, 0, &got) == 0 && got.sa_sigaction == handler && (got.sa_flags & act.sa_flags) == act.sa_flags);
	CHECK(sigismember(&got.sa_mask, SIGQUIT));
	CHECK(sigaction(SIGPIPE, 0, &got) == 0 && got.sa_handler == SIG_IGN);
	CHECK(sigaction(SIGCHLD, 0, &got) == 0 && got.sa_flags & SA_NOCLDWAIT);
	siginfo_t info;
	struct timespec now = {0};
	CHECK(sigtimedwait(&all, &info, &now) == SIGPIPE && info.si_pid == getpid());
	CHECK(sigtimedwait(&all, &info, &now) == SIGURG && info.si_int == 71);
	CHECK(sigtimedwait(&all, &info, &now) == SIGTSTP && info.si_code == SI_USER);
	CHECK(sigtimedwait(&all, &info, &now) == SIGURG && info.si_int == 72);
	for (int i = 0; i < 30; i++) CHECK(sigtimedwait(&all, &info, &now) == SIGRTMIN + 1 && info.si_int == i);
	sigemptyset(&pending);
	CHECK(sigpending(&pending) == 0 && sigisemptyset(&pending));
}
