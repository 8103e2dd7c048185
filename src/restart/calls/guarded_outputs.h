// The restored process's side of output_guard/guard_table.h.
#pragma once

#include <set>
#include <span>
#include <string>

namespace tidemark {

// For the library's constructor. The wrapper opens the files that the program inherits, so the
// guard must not substitute them.
void note_inherited_files();
// Enters the outputs of the image and of the records into the table at `locator`, and activates it.
// The process cannot replay afterwards.
void activate_output_guard(const std::string& locator, std::span<const std::byte> committed_records,
                           std::span<const std::byte> tail_records);

// A restored process passes the locator of the guard under which its wrapper has run, or "".
void set_guard_locator(const std::string& locator);
// Fails the replay if a process of the wrapper could still write to the substitute of an output.
void check_substitutes_closed();
// If a program of the wrapper has run without the guard, returns those of the canonical `paths`
// that have been removed or rewritten since activate_output_guard().
std::set<std::string> list_destroyed_outputs(const std::set<std::string>& paths);
// Erases the canonical paths that the guard has kept all programs of the wrapper from changing.
void erase_guarded_outputs(std::set<std::string>& paths);

}  // namespace tidemark
