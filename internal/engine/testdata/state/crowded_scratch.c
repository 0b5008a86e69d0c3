// With the usual place of the engine's scratch memory taken, a parent and its child
// get places for it that overlap.
#include <sys/mman.h>
#include <sys/wait.h>

int main(void) {
  char *taken = mmap((void *)0x4e57e7000000, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  CHECK(taken != MAP_FAILED);
  *taken = 7;
  pid_t child = fork();
  if (child == 0) {
    CHECK(mmap(NULL, 512 << 10, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    checkpoint();
    CHECK(*taken == 7);
    return 0;
  }
  int status;
  CHECK(waitpid(child, &status, 0) == child && status == 0 && *taken == 7);
}
