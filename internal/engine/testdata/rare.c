// The story in argv[1] reaches a state that few programs do.
#include <dirent.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/inotify.h>

static unsigned char nth(long n) { return n % 251; }

// With "full", more bytes are under way than its reader has room for, and a shutdown waits behind them.
static void self_connected(int full) {
	struct sockaddr_in at = {AF_INET, htons(4000), {htonl(INADDR_LOOPBACK)}}, peer;
	unsigned char block[4096];
	long sent = 0, got = 0;
	int s = socket(AF_INET, SOCK_STREAM, 0);
	CHECK(!bind(s, (void *)&at, sizeof at) && !connect(s, (void *)&at, sizeof at));
	checkpoint();
	for (int n = 0; n >= 0 && (full || !sent); sent += n > 0 ? n : 0) {
		for (int i = 0; i < sizeof block; i++) block[i] = nth(sent + i);
		n = send(s, block, sizeof block, MSG_DONTWAIT);
	}
	if (full) CHECK(!shutdown(s, SHUT_WR));
	checkpoint();
	CHECK(!getpeername(s, (void *)&peer, &(socklen_t){sizeof peer}) && peer.sin_port == at.sin_port);
	if (!full) CHECK(!shutdown(s, SHUT_WR));
	for (int n; (n = read(s, block, sizeof block)); got += n) {
		CHECK(n > 0);
		for (int i = 0; i < n; i++) CHECK(block[i] == nth(got + i));
	}
	CHECK(got == sent);
}

static void long_path(void) {
	char name[251] = {0}, text[8], events[256];
	memset(name, 'd', 250);
	for (int i = 0; i < 40; i++) CHECK(!mkdir(name, 0755) && !chdir(name));
	int file = open("note", O_RDWR | O_CREAT, 0644), handle = open("note", O_PATH), watcher = inotify_init1(IN_NONBLOCK);
	DIR *dir = opendir(".");
	CHECK(write(file, "ab", 2) == 2 && !flock(file, LOCK_EX) && readdir(dir) && inotify_add_watch(watcher, ".", IN_CREATE) > 0);
	checkpoint();
	checkpoint();
	struct stat a, b;
	int again = open("note", O_RDONLY);
	CHECK(write(file, "c", 1) == 1 && read(again, text, 8) == 3 && !memcmp(text, "abc", 3) && flock(again, LOCK_EX | LOCK_NB));
	CHECK(!fstat(handle, &a) && !fstat(again, &b) && a.st_ino == b.st_ino);
	CHECK(readdir(dir) && readdir(dir) && !readdir(dir));
	CHECK(!mkdir("new", 0755) && read(watcher, events, sizeof events) > 0);
	CHECK(!unlink("note"));
	refused("has lost its name");
}

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "long_path")) long_path();
	else self_connected(!strcmp(argv[1], "self_connected_full"));
}
