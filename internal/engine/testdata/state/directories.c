// A directory that is looked at after a restore never seems to be another one from before it.
// A compiler drops an include directory that does.
int main(void) {
	const char *names[] = {"/usr/include", "/usr/share", "/usr/local", "/usr/libexec", "/usr/src", "/usr/share/doc", "/usr/local/bin", "/usr/local/include"};
	enum { N = sizeof names / sizeof *names };
	struct stat before[N] = {0}, after;
	for (int round = 0; round < 4; round++) {
		for (int i = 0; i < N; i++) stat(names[i], &before[i]);
		checkpoint();
		for (int i = N - 1; i >= 0; i--)
			for (int j = 0; j < N && !stat(names[i], &after); j++) CHECK(i == j || after.st_dev != before[j].st_dev || after.st_ino != before[j].st_ino);
	}
}
