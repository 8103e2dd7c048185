// Routes IPv4 packets between TUN devices link0..linkN-1, which have the addresses 10.66.0.1..N.
// CONTROL_FILE has 16 x 16 entries of {delay_us, jitter_us, loss_per_million}, which the driver
// changes. Usage: delay_switch HOST_COUNT CONTROL_FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef struct Packet {
  struct Packet* next;
  int64_t due_time;
  int size;
  char bytes[];
} Packet;
static struct { Packet *first, *last; } queues[16][16];

static int64_t get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const int host_count = atoi(argv[1]);
  volatile uint32_t(*links)[16][3] =
      mmap(0, 4096, PROT_READ, MAP_SHARED, open(argv[2], O_RDONLY), 0);
  struct pollfd devices[16];
  for (int host = 0; host < host_count; ++host) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    sprintf(request.ifr_name, "link%d", host);
    devices[host] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN, 0};
    if (ioctl(devices[host].fd, TUNSETIFF, &request) != 0) return perror("TUNSETIFF"), 1;
  }
  puts("ready");
  fflush(stdout);
  static unsigned char buffer[65536];
  for (;;) {
    int64_t now = get_time(), timeout = 100000;
    for (int source = 0; source < host_count; ++source)
      for (int target = 0; target < host_count; ++target)
        for (Packet* first; (first = queues[source][target].first);) {
          if (first->due_time > now) {
            if (first->due_time - now < timeout) timeout = first->due_time - now;
            break;
          }
          if (write(devices[target].fd, first->bytes, first->size) < 0) {
          }
          queues[source][target].first = first->next;
          free(first);
        }
    ppoll(devices, host_count, &(struct timespec){0, timeout * 1000}, 0);
    now = get_time();
    for (int source = 0; source < host_count; ++source)
      for (int count = 0, size; devices[source].revents && count < 32 &&
                                (size = read(devices[source].fd, buffer, sizeof buffer)) > 0;
           ++count) {
        const int target = buffer[19] - 1;
        if (buffer[0] >> 4 != 4 || target < 0 || target >= host_count) continue;
        volatile uint32_t* link = links[source][target];
        if (random() % 1000000 < link[2]) continue;
        Packet* entry = malloc(sizeof(Packet) + size);
        *entry = (Packet){0, now + link[0] + random() % (link[1] + 1), size};
        memcpy(entry->bytes, buffer, size);
        if (queues[source][target].first)
          queues[source][target].last->next = entry;
        else
          queues[source][target].first = entry;
        queues[source][target].last = entry;
      }
  }
}
