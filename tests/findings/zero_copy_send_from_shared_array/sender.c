/* Sends 16 rows of a shared array over a loopback connection, and compares the received bytes with
 * the array. The array does not change after the first send. With the argument "control", the array
 * is local. */
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <tidemark/tidemark.h>

#include "rank_failure.h"

enum { kRowCount = 16, kRowSize = 8192 };

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  char* rows = malloc(kRowCount * kRowSize);
  if (argument_count < 2 || strcmp(arguments[1], "control") != 0)
    tdm_map_region("rows", kRowCount * kRowSize, (void**)&rows);
  if (tdm_get_rank() == 0) {
    for (int row = 0; row < kRowCount; ++row) memset(rows + row * kRowSize, 'a' + row, kRowSize);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t address_size = sizeof address;
    const int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    const int one = 1, receive_size = 16384, send_size = 1 << 20;
    CHECK(setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &receive_size, sizeof(int)) == 0);
    CHECK(setsockopt(sender, SOL_SOCKET, SO_SNDBUF, &send_size, sizeof(int)) == 0);
    CHECK(setsockopt(sender, SOL_SOCKET, SO_ZEROCOPY, &one, sizeof one) == 0);
    CHECK(bind(listener, (struct sockaddr*)&address, address_size) == 0 &&
          listen(listener, 1) == 0);
    CHECK(getsockname(listener, (struct sockaddr*)&address, &address_size) == 0);
    CHECK(connect(sender, (struct sockaddr*)&address, address_size) == 0);
    const int receiver = accept(listener, NULL, NULL);
    for (int row = 0; row < kRowCount; ++row)
      CHECK(send(sender, rows + row * kRowSize, kRowSize, MSG_ZEROCOPY) == kRowSize);
    int wrong_row_count = 0;
    for (int row = 0; row < kRowCount; ++row) {
      char received[kRowSize];
      CHECK(recv(receiver, received, kRowSize, MSG_WAITALL) == kRowSize);
      wrong_row_count += memcmp(received, rows + row * kRowSize, kRowSize) != 0;
    }
    printf("RESULT %d of %d rows are wrong\n", wrong_row_count, kRowCount);
  }
  tdm_finalize_worker();
}
