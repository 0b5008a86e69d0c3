// Ends as soon as a read of its input returns.
#include <stdio.h>
#include <unistd.h>

int main(void) {
  char c;
  dprintf(1, "intact\n");
  return read(0, &c, 1) < 0;
}
