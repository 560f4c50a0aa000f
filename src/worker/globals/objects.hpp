// The executable and its shared libraries, as the dynamic linker has loaded them.
#pragma once

#include <link.h>

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "worker/globals/address_space.hpp"

namespace tarn::globals {

// Valid while the object stays loaded.
class Object {
 public:
  explicit Object(const dl_phdr_info& loaded);

  std::string_view path() const { return path_; }  // Empty for the executable.
  std::string_view file_name() const { return path_.substr(path_.rfind('/') + 1); }
  Address base() const { return base_; }
  // Another build has another id.
  Range range() const;

  std::span<const Elf64_Phdr> segments() const { return segments_; }
  std::span<const Elf64_Rela> relocations() const;
  Range jump_table() const;

  // Those that it exports or imports.
  std::span<const Elf64_Sym> symbols() const;
  std::string_view name_of(const Elf64_Sym& symbol) const { return text_at(symbol.st_name); }
  std::vector<std::string_view> imports() const;
  bool needs(const Object& library) const;

 private:
  std::string_view text_at(std::size_t offset) const;
  // The value of the first dynamic entry with this tag, or 0.
  Word value_of(Elf64_Sxword tag) const;
  template <class T>
  const T* table_of(Elf64_Sxword tag) const;

  std::string_view path_;
  Address base_;
  std::span<const Elf64_Phdr> segments_;
  std::span<const Elf64_Dyn> dynamic_;
};

// The executable comes first.
std::vector<Object> loaded_objects();

// The executable, and then the libraries that it needs, directly or not. Tarn's own libraries and
// those that they need, such as the C library, are left out.
std::vector<Object> program_objects();

// Whether it came with the operating system, so that nodes may have other builds of it.
bool is_system_library(const Object& object);
// Such a library's state may be in use while no body runs.
bool starts_threads(const Object& library);

}  // namespace tarn::globals
