// Generates the machine code that connects the program's instructions with turn_order.h.
#pragma once

#include <map>
#include <vector>

#include "common/posix.h"
#include "restart/openmp/decoder/decoder.h"

namespace tidemark {

// Its stubs are never freed. The methods throw std::runtime_error.
class CodeStubs {
 public:
  // Adds a stub that runs the site's instruction in the thread's turn. Call it for the sites of an
  // object by descending address.
  void add_atomic_stub(const AtomicSite& site);
  // Returns a function that calls abandon_order(cause), and then continues in `function`.
  void* add_unordered_stub(const void* function, const char* cause);
  // Makes the stubs executable, and replaces each site by a jump to its stub. It suspends the other
  // threads for that.
  void activate_stubs();

 private:
  // Returns the address of an unused stub that begins in `range`, or 0.
  uintptr_t allocate_stub(AddressRange range);
  uintptr_t allocate_distant_stub();
  // Returns 0 if no address that a jump could reach is free.
  uintptr_t write_jump_to_new_stub(const AtomicSite& site);
  // Each execution of that site then costs a signal.
  uintptr_t write_trap_to_new_stub(const AtomicSite& site);
  uint8_t get_patched_byte(uintptr_t address) const;
  long write_patches() const;

  // The used bytes of each page of stubs.
  std::map<uintptr_t, size_t> page_sizes_;
  // The bytes that activate_stubs() writes into the program.
  std::map<uintptr_t, uint8_t> patches_;
  // The stub of each site with a trap.
  std::map<uintptr_t, uintptr_t> traps_;
};

}  // namespace tidemark
