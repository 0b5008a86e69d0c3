// burst DIR MIB is a build. Eight processes write MIB of new memory in all, and as much to new files in DIR.
// It fails unless they read all of that back right.
#include <err.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

// Of each MiB of files, one has 768 KiB, and 16 have a chunk each.
enum { JOBS = 8, MIB = 1 << 20, CHUNK = 16384, SMALL = 16, LARGE = MIB - SMALL * CHUNK };
#define MUST(holds) ((holds) ? (void)0 : err(1, "%s", #holds))

// word returns the w-th word of the content that a seed stands for. Half of the words are random.
static uint64_t word(uint64_t seed, long w) {
  uint64_t x = seed + w * 0x9e3779b97f4a7c15;
  __uint128_t product = (__uint128_t)x * (x ^ 0xd1342543de82ef95);
  return w & 4 ? 0x4847464544434241 : product >> 64 ^ product;
}

static void save(const char *path, const char *bytes, long size) {
  int fd = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
  MUST(fd >= 0 && write(fd, bytes, size) == size && close(fd) == 0);
}

static void compare(const char *path, const char *bytes, long size) {
  static char found[MIB];
  int fd = open(path, O_RDONLY);
  MUST(fd >= 0 && read(fd, found, MIB) == size && memcmp(found, bytes, size) == 0 && close(fd) == 0);
}

static void each_file(long m, const char *bytes, void visit(const char *, const char *, long)) {
  for (int f = 0; f <= SMALL; f++) {
    char path[48];
    snprintf(path, sizeof path, "%d-%ld-%d", getpid(), m, f);
    visit(path, bytes + f * CHUNK, f < SMALL ? CHUNK : LARGE);
  }
}

static void job(long mib) {
  enum { WORDS = MIB / 8 };
  uint64_t seed, *memory = malloc(mib * MIB);
  MUST(memory && getrandom(&seed, sizeof seed, 0) == sizeof seed);
  for (long m = 0; m < mib; m++) {
    for (long w = m * WORDS; w < (m + 1) * WORDS; w++) memory[w] = word(seed, w);
    each_file(m, (char *)(memory + m * WORDS), save);
    usleep(20000); // So the eight write up to 400 MiB a second to each.
  }
  for (long w = 0; w < mib * WORDS; w++) MUST(memory[w] == word(seed, w));
  for (long m = 0; m < mib; m++) each_file(m, (char *)(memory + m * WORDS), compare);
}

int main(int argc, char **argv) {
  MUST(argc == 3 && mkdir(argv[1], 0755) == 0 && chdir(argv[1]) == 0);
  for (int j = 0; j < JOBS; j++) {
    pid_t pid = fork();
    MUST(pid >= 0);
    if (pid == 0) {
      job((atol(argv[2]) + JOBS - 1) / JOBS);
      return 0;
    }
  }
  for (int status; wait(&status) > 0;) MUST(status == 0);
}
