// crier ADDRESS NAME KIB changes so much memory in each turn, and tells the outside its name,
// its epoch, its turn, a mask of the epochs that its state has run in, and the time in microseconds.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

static volatile unsigned long memory[2 << 20];

int main(int argc, char **argv) {
	if (argc != 4) return 2;
	struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(9000), .sin_addr.s_addr = inet_addr(argv[1])};
	int s = socket(AF_INET, SOCK_DGRAM, 0);
	unsigned long random = 1, at = 0, lineage = 0, epoch;
	for (unsigned long turn = 1;; turn++) {
		for (long words = atol(argv[3]) * 128; words > 0; words--) {
			random = random * 6364136223846793005 + 1;
			memory[at++ % (sizeof memory / sizeof *memory)] = random ^ random >> 32;
		}
		struct timeval now;
		gettimeofday(&now, NULL);
		FILE *file = fopen("/run/stet/epoch", "r");
		if (!file || fscanf(file, "%lu", &epoch) != 1 || fclose(file)) return 1;
		lineage |= 1UL << epoch;
		char cry[128];
		int size = snprintf(cry, sizeof cry, "%s %lu %lu %lu %ld", argv[2], epoch, turn, lineage, now.tv_sec * 1000000 + now.tv_usec);
		sendto(s, cry, size, 0, (struct sockaddr *)&to, sizeof to);
		usleep(50000);
	}
}
