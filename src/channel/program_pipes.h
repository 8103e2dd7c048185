#pragma once

namespace tidemark {

// Every worker has it, with two paths, each followed by its inode. They name the node's pipes for
// the standard output and error of the program alone; see OutputPipe.
inline constexpr const char* kProgramPipesVariable = "TIDEMARK_PROGRAM_PIPES";

}  // namespace tidemark
