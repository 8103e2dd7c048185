/* Requests a snapshot, and kills the node once it has written 28 MiB of its part of about 40 MiB.
 */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int node_id = atoi(argv[1]);
  alarm(20);
  kill(node_id, SIGUSR1);
  for (int descriptor = 0;; descriptor = (descriptor + 1) % 128) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/%d/fd/%d", node_id, descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".part")) continue;
    struct stat status;
    while (stat(path, &status) != 0 || status.st_size < 28 << 20) continue;
    return kill(-node_id, SIGKILL) != 0;
  }
}
