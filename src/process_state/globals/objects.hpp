// The executable and its shared libraries, as the dynamic linker has loaded them.
#pragma once

#include <link.h>

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

#if defined(__x86_64__)
inline constexpr unsigned kCopyRelocation = R_X86_64_COPY;
inline constexpr unsigned kRelativeRelocation = R_X86_64_RELATIVE;
inline constexpr unsigned kCallRelocation = R_X86_64_JUMP_SLOT;
inline constexpr unsigned kTableRelocation = R_X86_64_GLOB_DAT;
inline constexpr unsigned kPointerRelocation = R_X86_64_64;
#elif defined(__aarch64__)
inline constexpr unsigned kCopyRelocation = R_AARCH64_COPY;
inline constexpr unsigned kRelativeRelocation = R_AARCH64_RELATIVE;
inline constexpr unsigned kCallRelocation = R_AARCH64_JUMP_SLOT;
inline constexpr unsigned kTableRelocation = R_AARCH64_GLOB_DAT;
inline constexpr unsigned kPointerRelocation = R_AARCH64_ABS64;
#endif

inline bool is_variable(const Elf64_Sym& symbol) {
  return symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == STT_OBJECT;
}

// Valid while the object stays loaded.
class Object {
 public:
  explicit Object(const dl_phdr_info& loaded);

  std::string_view path() const { return path_; }  // Empty for the executable.
  std::string_view file_name() const { return path_.substr(path_.rfind('/') + 1); }
  const char* file() const { return path_.empty() ? "/proc/self/exe" : path_.data(); }
  Address base() const { return base_; }
  Address thread_locals() const { return thread_locals_; }  // Of the thread that listed it.
  // Another build has another id.
  Range range() const;

  std::span<const Elf64_Phdr> segments() const { return segments_; }
  std::span<const Elf64_Rela> relocations() const;
  std::span<const Elf64_Rela> call_relocations() const;
  std::vector<Address> packed_relocations() const;  // The words that they name.
  Range jump_table() const;
  std::vector<Range> code_pages() const;

  // Those that it exports or imports.
  std::span<const Elf64_Sym> symbols() const;
  std::string_view name_of(const Elf64_Sym& symbol) const { return text_at(symbol.st_name); }
  std::vector<std::string_view> imports() const;
  // The names by which it asks for libraries, and by which others may ask for it.
  std::vector<std::string_view> needs() const;
  std::array<std::string_view, 3> names() const;

 private:
  std::string_view text_at(std::size_t offset) const;
  // The value of the first dynamic entry with this tag, or 0.
  Word value_of(Elf64_Sxword tag) const;
  template <class T>
  const T* table_of(Elf64_Sxword tag) const;

  std::string_view path_;
  Address base_;
  Address thread_locals_;
  std::span<const Elf64_Phdr> segments_;
  std::span<const Elf64_Dyn> dynamic_;
};

// The executable comes first.
std::vector<Object> loaded_objects();

// Those of Tarn's libraries that run in a worker, and those that they need, such as the C library.
std::vector<Object> runtime_objects();

// The executable, and then the libraries that it needs, directly or not. The runtime's are left
// out, and so are those that it needs only by way of Tarn.
std::vector<Object> program_objects();

// What becomes of the state of one of those.
enum class Kind : std::uint8_t {
  kOwn,            // It travels with every launch.
  kSystem,         // It travels once a body has used the library. Nodes may have other builds.
  kRuntime,        // A compiler's library, or an allocator. Each worker keeps its own.
  kLinearAlgebra,  // Likewise, if the worker's computes as the caller's does.
  kNetcdf,         // Likewise, in a serial loop, if main has no file open.
};
Kind kind_of(const Object& object);

// Those of kind kOwn.
std::vector<Object> own_objects();

bool is_allocator(const Object& library);
bool starts_threads(const Object& library);

}  // namespace tarn::globals
