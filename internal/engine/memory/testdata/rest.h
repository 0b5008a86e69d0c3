// A program that reads "w" waits where it is until it reads a newline, because its model
// does not expect a call to fail. With "d" it waits at its limit of descriptors. With "p" it
// waits as another user, while its files have other names, owners and modes.

enum { NOBODY = 65534, MOST_DESCRIPTORS = 256 };

static void await_newline(void) {
	char c;
	dprintf(1, "waiting\n");
	CHECK(read(0, &c, 1) == 1 && c == '\n');
}

static void wait_without_descriptors(void) {
	struct rlimit old;
	int spare[MOST_DESCRIPTORS], n = 0;
	CHECK(getrlimit(RLIMIT_NOFILE, &old) == 0 && setrlimit(RLIMIT_NOFILE, &(struct rlimit){MOST_DESCRIPTORS, old.rlim_max}) == 0);
	while ((spare[n] = dup(0)) >= 0) n++;
	await_newline();
	CHECK(dup(0) < 0 && errno == EMFILE && setrlimit(RLIMIT_NOFILE, &old) == 0);
	while (n > 0) CHECK(close(spare[--n]) == 0);
}

// A directory must follow what is in it. Paths that do not exist are passed over.
static void wait_without_rights(int count, const char *paths[]) {
	struct stat old[count], st;
	char hidden[count][64];
	for (int i = 0; i < count; i++) {
		sprintf(hidden[i], "%s.hidden", paths[i]);
		if (stat(paths[i], &old[i]) != 0) *hidden[i] = 0;
	}
	for (int i = 0; i < count; i++)
		CHECK(!*hidden[i] || (chown(paths[i], 7, 8) == 0 && chmod(paths[i], 0) == 0 && rename(paths[i], hidden[i]) == 0));
	CHECK(syscall(SYS_setresuid, NOBODY, NOBODY, 0) == 0); // The C library would wait for threads that have left unannounced.
	await_newline();
	CHECK(geteuid() == NOBODY && syscall(SYS_setresuid, 0, 0, 0) == 0 && prctl(PR_SET_DUMPABLE, 1) == 0);
	for (int i = count - 1; i >= 0; i--) {
		if (!*hidden[i]) continue;
		CHECK(rename(hidden[i], paths[i]) == 0 && stat(paths[i], &st) == 0);
		CHECK(st.st_uid == 7 && st.st_gid == 8 && (st.st_mode & 07777) == 0);
	}
	for (int i = 0; i < count; i++) CHECK(!*hidden[i] || (chown(paths[i], 0, 0) == 0 && chmod(paths[i], old[i].st_mode) == 0));
}

// rest does what the character c asks for, and reports whether that was to wait.
static int rest(char c, int count, const char *paths[]) {
	if (c == 'w') await_newline();
	if (c == 'd') wait_without_descriptors();
	if (c == 'p') wait_without_rights(count, paths);
	return c != '\n';
}
