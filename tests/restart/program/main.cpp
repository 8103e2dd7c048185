#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>

#include "scenarios.h"

namespace tidemark::test {

void pass_kill_point() {
  static int point_index = -1;
  ++point_index;
  const char* schedule = std::getenv("KILL_POINTS");
  int first = 0;
  int stride = 0;
  int count = 0;
  if (tdm_get_rank() != 1 || schedule == nullptr ||
      std::sscanf(schedule, "%d,%d,%d", &first, &stride, &count) != 3) {
    return;
  }
  const int restart_count = tdm_get_restart_count();
  if (restart_count < count && point_index == first + restart_count * stride) std::raise(SIGKILL);
}

size_t get_parameter(const char* name, size_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoul(value);
}

}  // namespace tidemark::test

int main(int argument_count, char** arguments) {
  using namespace tidemark::test;
  const std::map<std::string, void (*)()> scenarios{{"row_stencil", run_row_stencil},
                                                    {"column_stencil", run_column_stencil},
                                                    {"threaded_stencil", run_threaded_stencil},
                                                    {"message_queue", run_message_queue},
                                                    {"region_cycles", run_region_cycles},
                                                    {"restart_counts", print_restart_counts},
                                                    {"timeout_counts", print_timeout_counts},
                                                    {"changed_page", refetch_changed_page},
                                                    {"reread_table", reread_table},
                                                    {"timestamp_counter", write_timestamp_counter},
                                                    {"standard_input", sum_standard_input},
                                                    {"counter", count_until_stopped},
                                                    {"open_socket", keep_socket_open}};
  if (argument_count != 2 || !scenarios.contains(arguments[1])) return 2;
  tdm_init_worker(get_parameter("INIT_FLAGS", 0));
  scenarios.at(arguments[1])();
  tdm_finalize_worker();
  pass_kill_point();
  if (tdm_get_rank() == 1) std::fprintf(stderr, "restart count %d\n", tdm_get_restart_count());
  return 0;
}
