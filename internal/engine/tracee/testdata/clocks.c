// Has threads that spend most of their time inside the vDSO.
#include <pthread.h>
#include <time.h>

static void *spin(void *unused) {
  for (struct timespec t;;) clock_gettime(CLOCK_MONOTONIC, &t);
  return unused;
}

int main(void) {
  pthread_t thread;
  for (int i = 0; i < 8; i++) pthread_create(&thread, 0, spin, 0);
  dprintf(1, "intact\n");
  pause();
}
