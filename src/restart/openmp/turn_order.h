// Gives the synchronization of an OpenMP team a fixed order, without logging it.
//
// A *phase* lasts from the start of a region or a barrier to the next barrier or the region's end.
// Atomic instructions and outermost critical sections are *ordered operations*. Within a phase they
// run in the order of (the thread's count of such operations, its index); the thread whose
// operation is next has the *turn*. See journal/decisions/deterministic-openmp.md.
//
// All functions are thread-safe and async-signal-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidemark {

constexpr int kMaxTeamSize = 1024;

// Set while the calling thread is in a phase of a team with several threads.
inline constinit thread_local bool needs_turn [[gnu::tls_model("initial-exec")]] = false;
// Multiplies the time for which a thread waits for its turn.
inline constinit std::atomic<unsigned> turn_timeout_factor = 1;

// The phases of all regions have consecutive numbers.
uint64_t get_phase();
bool is_phase_ordered();
void begin_phase(uint64_t phase, int thread_index, int team_size);
// Returns whether the phase is ordered so far.
bool finish_phase();
// Returns whether the other threads have finished the caller's phase within about `timeout_ms`,
// and that phase is ordered. They then run none of the program's code until the caller finishes it.
bool wait_for_team(unsigned timeout_ms);
// For thread 0. Returns whether another thread cannot continue before it does.
bool is_awaited_by_team();

// These enclose a critical section. Its thread keeps the turn, because a nested operation would
// otherwise wait for a thread that waits for the lock.
void begin_critical_section();
void end_critical_section(bool keeps_turn = false);
// Whether the calling thread has the turn in such a section, and is not thread 0.
bool is_in_ordered_critical_section();
// These enclose code that only the first thread to reach it runs, while the others wait. Its
// operations take no turn and are not counted.
void suspend_turns();
void resume_turns();

// A *work share* is a `single` block or a loop whose threads the runtime would select at run time.
// The first precedes each outermost region. The second precedes each of its work shares, and
// returns whether that has fixed threads, with the same result for the whole team. It waits for
// thread 0, which may in turn be waiting for a part of that work share. After a timeout the runtime
// therefore selects the threads of this and all later ones.
void reset_work_shares();
bool begin_work_share(uint64_t work_share_number);

// Makes this phase and the later ones unordered, until resume_order(). `cause` must be constant.
void abandon_order(const char* cause);
// Orders the phases from `first_phase` again, unless a turn has timed out.
void resume_order(uint64_t first_phase);
bool was_order_ever_abandoned();
// Returns the cause if the order was abandoned, or an unordered phase ended, since the last call.
const char* take_disorder_cause();

// For stubs. They preserve all registers and the flags. The first two enclose an atomic
// instruction, and the third passes R11 to abandon_order().
extern "C" [[gnu::visibility("hidden")]] void tidemark_wait_for_turn_trampoline();
extern "C" [[gnu::visibility("hidden")]] void tidemark_pass_turn_trampoline();
extern "C" [[gnu::visibility("hidden")]] void tidemark_abandon_order_trampoline();

}  // namespace tidemark
