#include "worker/restart/shadow_program.h"

#include <link.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "interpose/redirection.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __libc_start_main(int (*main)(), int argument_count, char** arguments, void* init,
                                 void* fini, void* loader_fini, void* stack_end);

namespace tidemark {
namespace {

int (*shadow_function)(int) = nullptr;

int enter_shadow() {
  const int input_descriptor = std::atoi(std::getenv(kShadowVariable));
  // A shadow is expendable: it leaves no core file, and the kernel ends it first if memory is
  // short.
  const rlimit no_core_file{};
  ::setrlimit(RLIMIT_CORE, &no_core_file);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  // This handler runs first, so exit() runs neither the program's handlers nor its destructors.
  if (std::atexit([] { std::_Exit(EXIT_FAILURE); }) != 0) std::_Exit(EXIT_FAILURE);
  return shadow_function(input_descriptor);
}

int wrap_start_main(int (* /*main*/)(), int argument_count, char** arguments, void* init,
                    void* fini, void* loader_fini, void* stack_end) {
  return __libc_start_main(enter_shadow, argument_count, arguments, init, fini, loader_fini,
                           stack_end);
}

bool links_library() {
  const char* names = nullptr;
  std::vector<size_t> needed_offsets;
  for (const ElfW(Dyn)* entry = _r_debug.r_map->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names = reinterpret_cast<const char*>(entry->d_un.d_ptr);
    if (entry->d_tag == DT_NEEDED) needed_offsets.push_back(entry->d_un.d_val);
  }
  return std::any_of(needed_offsets.begin(), needed_offsets.end(), [&](size_t offset) {
    return std::string_view(names + offset).starts_with("libtidemark.so");
  });
}

std::vector<std::string_view> list_code_segments() {
  std::vector<std::string_view> segments;
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, size_t, void* list) {
        for (const ElfW(Phdr) & header : std::span(info->dlpi_phdr, info->dlpi_phnum)) {
          if (header.p_type != PT_LOAD || (header.p_flags & PF_X) == 0) continue;
          static_cast<std::vector<std::string_view>*>(list)->emplace_back(
              reinterpret_cast<const char*>(info->dlpi_addr + header.p_vaddr), header.p_memsz);
        }
        return 0;
      },
      &segments);
  return segments;
}

}  // namespace

std::optional<ShadowProgram> describe_program() {
  const char* link_path = "/proc/self/exe";
  const std::optional<FileIdentity> identity = find_file_identity(link_path);
  if (!identity || !links_library()) return std::nullopt;
  ShadowProgram program{std::filesystem::read_symlink(link_path), *identity};
  for (char** entry = environ; *entry != nullptr; ++entry) program.environment.emplace_back(*entry);
  return program;
}

void replace_main_in_shadow(int (*run_shadow)(int input_descriptor)) {
  if (std::getenv(kShadowVariable) == nullptr) return;
  shadow_function = run_shadow;
  redirect_functions({{"__libc_start_main", wrap_start_main}});
}

std::optional<KernelAddress> find_address(KernelFunction kernel) {
  for (const std::string_view segment : list_code_segments()) {
    const size_t offset =
        reinterpret_cast<uintptr_t>(kernel) - reinterpret_cast<uintptr_t>(segment.data());
    if (offset < segment.size()) return {{std::hash<std::string_view>()(segment), offset}};
  }
  return std::nullopt;
}

KernelFunction find_kernel(KernelAddress address) {
  for (const std::string_view segment : list_code_segments()) {
    if (address.offset < segment.size() &&
        std::hash<std::string_view>()(segment) == address.segment_hash) {
      return reinterpret_cast<KernelFunction>(const_cast<char*>(segment.data() + address.offset));
    }
  }
  return nullptr;
}

}  // namespace tidemark
