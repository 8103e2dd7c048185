#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace tidemark {

// Returns the running descendants of `root_id`, without those that are about to execute a program
// and still show the memory of `root_id`.
std::vector<pid_t> list_descendants(pid_t root_id);

// The other functions return bytes, and 0 for a process that has exited.

uint64_t measure_anonymous_memory(pid_t process_id);
// The anonymous memory of the processes, plus each memory file that one of them has open, except
// the file of this process's `excluded_descriptor`.
uint64_t measure_memory(const std::vector<pid_t>& process_ids, int excluded_descriptor = -1);
// The kernel's page tables of a process.
uint64_t measure_page_tables(pid_t process_id);
// What the machine could still allocate without swapping.
uint64_t measure_available_memory();

}  // namespace tidemark
