// Spends most of its time inside the vDSO.
#include <time.h>

int main(void) {
  dprintf(1, "running\n");
  for (struct timespec t;;) clock_gettime(CLOCK_MONOTONIC, &t);
}
