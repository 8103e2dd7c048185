// Plain programs, without phases, for the tests of automatic restart.
#pragma once

#include <cstddef>
#include <cstdint>

#include "tidemark/tidemark.h"

namespace tidemark::test {

// Marks a point at which a rank may kill itself. KILL_POINTS=FIRST,STRIDE,COUNT makes process k of
// rank 1 do so at point FIRST + k * STRIDE, for each k below COUNT.
void pass_kill_point();

// Returns the value of an environment variable.
size_t get_parameter(const char* name, size_t default_value);

template <class Element>
Element* map_elements(const char* name, size_t count) {
  void* address = nullptr;
  tdm_map_region(name, count * sizeof(Element), &address);
  return static_cast<Element*>(address);
}

// Each prints results that do not depend on the schedule of the ranks.
void run_row_stencil();
void run_column_stencil();
void run_threaded_stencil();
void run_message_queue();
void run_region_cycles();
// Rank 1 prints its restart count before and after each kill point.
void print_restart_counts();
// Rank 1 polls a lock, which rank 0 releases after three timeouts, and prints without a commit.
void print_timeout_counts();
// Rank 1 evicts a page that it opened before an acquire, and fetches it after rank 0 has changed
// it.
void refetch_changed_page();
// Rank 1 reads a table of 48 MiB six times, and prints its one changing word.
void reread_table();
// Rank 0 sums its standard input. All ranks wait in step 5 until the file "stop" exists.
void sum_standard_input();
// Runs until the file "stop" exists.
void count_until_stopped();

// These do what a replay cannot repeat.
void write_timestamp_counter();
void keep_socket_open();

}  // namespace tidemark::test
