// Seeded traffic that never rests, checked byte for byte. Each line of input
// makes it wait for every connection to move on, and then print a line.
#include "scene.h"

enum { ENDS = 12 };
static volatile struct { uint64_t in, out; } *progress;

// pump reads and writes at one end, in moods that let the queues fill and drain.
static void pump(int id, int fd, unsigned seed, int packets) {
	uint64_t in = 0, out = 0;
	for (;;) {
		int reading = rand_r(&seed) % 100, most = 1 << rand_r(&seed) % 17;
		for (int i = 0; i < 200; i++) {
			int size = 1 + rand_r(&seed) % most, reads = rand_r(&seed) % 100 < reading;
			if (packets) size = 1 + (reads ? in : out) * 7919 % 20000; // both ends can tell
			ssize_t n = reads ? got_stream(fd, in, packets ? 65536 : size, MSG_DONTWAIT) : put_stream(fd, out, size);
			CHECK(n > 0 ? !packets || n == size : n == -1 && errno == EAGAIN);
			if (n > 0) *(reads ? &in : &out) += n;
			progress[id].in = in, progress[id].out = out;
		}
		usleep(rand_r(&seed) % 3000);
	}
}

int main(int argc, char **argv) {
	progress = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	for (int i = 0; i < ENDS / 2; i++) {
		int s[2], type[] = {SOCK_STREAM, SOCK_SEQPACKET, SOCK_DGRAM};
		if (i < 3) {
			CHECK(!socketpair(AF_UNIX, type[i], 0, s));
		} else {
			int l = listener(SOCK_STREAM, inet(i == 3 ? "::1" : "127.0.0.1", 0));
			s[0] = dial(SOCK_STREAM, own(l)), s[1] = take(l);
			set(s[0], SOL_TCP, TCP_NODELAY, i == 4);
			if (i == 5) set(s[0], SOL_SOCKET, SO_SNDBUF, 20000);
		}
		for (int end = 0; end < 2; end++)
			if (!fork()) pump(2 * i + end, s[end], atoi(argv[1]) * ENDS + 2 * i + end, i == 1 || i == 2);
	}
	for (;;) {
		hold();
		// Get past whatever was queued, so that an error in it cannot hide.
		uint64_t from[ENDS];
		for (int i = 0; i < ENDS; i++) from[i] = progress[i ^ 1].out;
		for (int i = 0; i < ENDS; i++)
			while (progress[i].in <= from[i]) {
				CHECK(waitpid(-1, 0, WNOHANG) == 0);
				usleep(1000);
			}
	}
}
