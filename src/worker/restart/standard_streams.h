// Connects the standard streams of a restored program like those of its first process.
#pragma once

#include <array>

namespace tidemark {

// Returns which standard streams lead to another process than the node. It must precede
// open_program_pipes().
std::array<bool, 3> find_wrapper_pipes();
// Replaces the node's pipes that the process shares with its wrapper; see kProgramPipesVariable.
void open_program_pipes();

// These are for the library's constructor and for tdm_init_worker. They detect a dup2() between
// the standard output and error.
void record_initial_streams();
void record_stream_duplicates();
// Repeats such calls in a restored process, and updates its result of find_wrapper_pipes().
void repeat_stream_duplicates(std::array<bool, 3>& wrapper_pipes);

}  // namespace tidemark
