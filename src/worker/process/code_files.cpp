#include "worker/process/code_files.h"

#include <link.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <span>
#include <sstream>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidemark {
namespace {

// During tdm_init_worker, the Python package lists the imported modules in it, one path per line.
constexpr const char* kModulesVariable = "TIDEMARK_MODULES";

using CodeHashes = std::map<std::string, uint64_t>;

std::string_view get_segment(const dl_phdr_info& object, const ElfW(Phdr) & header) {
  return {reinterpret_cast<const char*>(object.dlpi_addr + header.p_vaddr), header.p_filesz};
}

// Returns the linker's hash of the whole file, or an empty string.
std::string_view find_build_id(const dl_phdr_info& object) {
  for (const ElfW(Phdr) & header : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (header.p_type != PT_NOTE) continue;
    const auto align_size = [&](size_t size) {
      const size_t alignment = header.p_align == 8 ? 8 : 4;
      return (size + alignment - 1) / alignment * alignment;
    };
    for (std::string_view notes = get_segment(object, header); notes.size() > sizeof(ElfW(Nhdr));) {
      ElfW(Nhdr) note;
      std::memcpy(&note, notes.data(), sizeof note);
      const size_t offset = std::min(align_size(sizeof note + note.n_namesz), notes.size());
      if (note.n_type == NT_GNU_BUILD_ID && notes.substr(sizeof note).starts_with("GNU")) {
        return notes.substr(offset, note.n_descsz);
      }
      notes.remove_prefix(std::min(offset + align_size(note.n_descsz), notes.size()));
    }
  }
  return {};
}

std::string read_contents(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

int add_object(dl_phdr_info* object, size_t /*size*/, void* hashes) {
  const std::string_view name = object->dlpi_name;
  // The vDSO has a name without a directory, and the executable has none.
  if (!name.empty() && name.find('/') == std::string_view::npos) return 0;
  const std::string path(name.empty() ? reinterpret_cast<const char*>(::getauxval(AT_EXECFN))
                                      : name);
  const std::string_view build_id = find_build_id(*object);
  (*static_cast<CodeHashes*>(hashes))[path] =
      build_id.empty() ? hash_text(read_contents(name.empty() ? "/proc/self/exe" : path))
                       : hash_text(build_id);
  return 0;
}

}  // namespace

CodeHashes hash_code_files() {
  CodeHashes hashes;
  ::dl_iterate_phdr(add_object, &hashes);
  std::ifstream arguments("/proc/self/cmdline");
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument.ends_with(".py")) hashes[argument] = hash_text(read_contents(argument));
  }
  const char* module_paths = std::getenv(kModulesVariable);
  std::istringstream modules(module_paths == nullptr ? "" : module_paths);
  for (std::string path; std::getline(modules, path);)
    hashes[path] = hash_text(read_contents(path));
  return hashes;
}

}  // namespace tidemark
