// Reads and changes the dynamic symbols of the objects in this process.
#pragma once

#include <link.h>
#include <sys/auxv.h>

#include <atomic>
#include <cstring>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// An executable or shared library as the dynamic linker has mapped it.
class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& info)
      : base_(info.dlpi_addr), segments_(info.dlpi_phdr, info.dlpi_phnum), path_(info.dlpi_name) {}

  uintptr_t get_base() const { return base_; }
  // Empty for the executable.
  const char* get_path() const { return path_; }
  std::span<const Elf64_Phdr> get_segments() const { return segments_; }
  bool contains_address(uintptr_t address) const { return find_segment(PT_LOAD, address); }

  // Whether one loaded segment has all bytes from `begin` to the exclusive `end`.
  bool is_in_one_segment(const void* begin, const void* end) const {
    const Elf64_Phdr* const segment = find_segment(PT_LOAD, reinterpret_cast<uintptr_t>(begin));
    return segment != nullptr &&
           segment == find_segment(PT_LOAD, reinterpret_cast<uintptr_t>(end) - 1);
  }

  // Returns 0 if the object has no such entry.
  uintptr_t get_dynamic_value(Elf64_Sxword tag) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type != PT_DYNAMIC) continue;
      for (auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + segment.p_vaddr);
           entry->d_tag != DT_NULL; ++entry) {
        if (entry->d_tag == tag) return entry->d_un.d_val;
      }
    }
    return 0;
  }

  // The exported definitions of the function `name`, one per symbol version.
  std::vector<Elf64_Sym*> find_definitions(const char* name) const {
    const auto* header = get_table<const uint32_t>(DT_GNU_HASH);
    if (header == nullptr) return {};
    const uint32_t bucket_count = header[0];
    const uint32_t first_hashed_index = header[1];
    const uint32_t* buckets = header + 4 + 2 * header[2];
    const uint32_t* chain = buckets + bucket_count;
    uint32_t hash = 5381;
    for (const unsigned char character : std::string_view(name)) hash = hash * 33 + character;

    std::vector<Elf64_Sym*> definitions;
    for (uint32_t index = buckets[hash % bucket_count]; index != 0; ++index) {
      Elf64_Sym& symbol = get_table<Elf64_Sym>(DT_SYMTAB)[index];
      const int type = ELF64_ST_TYPE(symbol.st_info);
      if (symbol.st_shndx != SHN_UNDEF && (type == STT_FUNC || type == STT_GNU_IFUNC) &&
          std::strcmp(get_table<const char>(DT_STRTAB) + symbol.st_name, name) == 0) {
        definitions.push_back(&symbol);
      }
      if ((chain[index - first_hashed_index] & 1) != 0) break;
    }
    return definitions;
  }

  // Returns the address to which `symbol` has resolved until now.
  uintptr_t replace_definition(Elf64_Sym& symbol, uintptr_t wrapper) const {
    uintptr_t address = base_ + symbol.st_value;
    // The symbol of an indirect function, such as time(), names its resolver.
    if (ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC) {
      address = reinterpret_cast<uintptr_t (*)()>(address)();
      Elf64_Sym direct_symbol = symbol;
      direct_symbol.st_info = ELF64_ST_INFO(ELF64_ST_BIND(symbol.st_info), STT_FUNC);
      uintptr_t first_word = 0;
      std::memcpy(&first_word, &direct_symbol, sizeof first_word);
      store_word(*reinterpret_cast<uintptr_t*>(&symbol), first_word);
    }
    store_word(symbol.st_value, wrapper - base_);
    return address;
  }

  // Rewrites the relocated pointers to functions that are keys of `wrappers`.
  void rebind_references(const std::map<uintptr_t, uintptr_t>& wrappers) const {
    for_each_reference([&](const Elf64_Rela& relocation, const Elf64_Sym& symbol) {
      if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) return;
      if (relocation.r_offset % alignof(uintptr_t) != 0) return;
      auto& slot = *reinterpret_cast<uintptr_t*>(base_ + relocation.r_offset);
      if (const auto entry = wrappers.find(slot); entry != wrappers.end()) {
        store_word(slot, entry->second);
      }
    });
  }

  // The names of the symbols that this object refers to, but does not define.
  std::vector<const char*> list_imports() const {
    std::vector<const char*> names;
    for_each_reference([&](const Elf64_Rela&, const Elf64_Sym& symbol) {
      if (symbol.st_shndx != SHN_UNDEF || symbol.st_name == 0) return;
      names.push_back(get_table<const char>(DT_STRTAB) + symbol.st_name);
    });
    return names;
  }

  // `word` is part of this object, and may be read-only.
  void store_word(uintptr_t& word, uintptr_t value) const {
    const size_t page_size = ::getpagesize();
    const auto address = reinterpret_cast<uintptr_t>(&word);
    const uintptr_t page = address - address % page_size;
    const Elf64_Word flags = find_segment(PT_LOAD, address)->p_flags;
    const bool is_writable =
        (flags & PF_W) != 0 && find_segment(PT_GNU_RELRO, page + page_size - 1) == nullptr;
    const auto protect_page = [&](int protection) {
      if (is_writable) return;
      check_system_call(::mprotect(reinterpret_cast<void*>(page), page_size,
                                   protection | ((flags & PF_X) != 0 ? PROT_EXEC : 0)),
                        "redirecting the C library's functions: mprotect");
    };
    protect_page(PROT_READ | PROT_WRITE);
    std::atomic_ref(word).store(value);
    protect_page(PROT_READ);
  }

 private:
  template <class Visitor>
  void for_each_reference(const Visitor& visit) const {
    const std::span plt_relocations(get_table<const Elf64_Rela>(DT_JMPREL),
                                    get_dynamic_value(DT_PLTRELSZ) / sizeof(Elf64_Rela));
    const std::span data_relocations(get_table<const Elf64_Rela>(DT_RELA),
                                     get_dynamic_value(DT_RELASZ) / sizeof(Elf64_Rela));
    const Elf64_Sym* const symbols = get_table<const Elf64_Sym>(DT_SYMTAB);
    // The leading relative relocations are the large majority, and name no symbol.
    for (const auto relocations :
         {plt_relocations, data_relocations.subspan(get_dynamic_value(DT_RELACOUNT))}) {
      for (const Elf64_Rela& relocation : relocations) {
        visit(relocation, symbols[ELF64_R_SYM(relocation.r_info)]);
      }
    }
  }

  const Elf64_Phdr* find_segment(Elf64_Word type, uintptr_t address) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type == type && address - base_ - segment.p_vaddr < segment.p_memsz) {
        return &segment;
      }
    }
    return nullptr;
  }

  template <class Entry>
  Entry* get_table(Elf64_Sxword tag) const {
    const uintptr_t value = get_dynamic_value(tag);
    if (value == 0) return nullptr;
    // The dynamic linker relocates only writable dynamic sections.
    return reinterpret_cast<Entry*>(value < base_ ? base_ + value : value);
  }

  uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
  const char* path_;
};

// In load order, which is the search order for the C library's names.
inline std::vector<LoadedObject> list_objects() {
  std::vector<LoadedObject> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* info, size_t, void* list) {
        // The vDSO defines clock functions too, but the dynamic linker binds nothing to it.
        if (LoadedObject(*info).contains_address(::getauxval(AT_SYSINFO_EHDR))) return 0;
        static_cast<std::vector<LoadedObject>*>(list)->emplace_back(*info);
        return 0;
      },
      &objects);
  return objects;
}

}  // namespace tidemark
