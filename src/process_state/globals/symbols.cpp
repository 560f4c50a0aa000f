#include "process_state/globals/symbols.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/core/demangle.hpp>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/objects.hpp"
#include "process_state/globals/protection.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::globals {
namespace {

struct Symbol : Range {
  std::string name;
};

template <class T>
std::vector<T> read_table(int file, std::uint64_t offset, std::size_t bytes) {
  std::vector<T> table(bytes / sizeof(T));
  const ssize_t got =
      pread(file, table.data(), table.size() * sizeof(T), static_cast<off_t>(offset));
  table.resize(std::max<ssize_t>(got, 0) / sizeof(T));
  return table;
}

// The place of one of type STT_TLS is an offset among the object's thread_local variables.
std::vector<Symbol> symbols_of(const Object& object, unsigned type) {
  std::vector<Symbol> variables;
  const int file = open(object.file(), O_RDONLY | O_CLOEXEC);
  for (const Elf64_Ehdr& header : read_table<Elf64_Ehdr>(file, 0, sizeof(Elf64_Ehdr))) {
    const auto sections =
        read_table<Elf64_Shdr>(file, header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr));
    for (const Elf64_Shdr& section : sections) {
      if (section.sh_type != SHT_SYMTAB && section.sh_type != SHT_DYNSYM) continue;
      const Elf64_Shdr& strings = sections.at(section.sh_link);
      const auto names = read_table<char>(file, strings.sh_offset, strings.sh_size);
      for (const auto& symbol : read_table<Elf64_Sym>(file, section.sh_offset, section.sh_size)) {
        const Address begin = (type == STT_TLS ? 0 : object.base()) + symbol.st_value;
        if (symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == type)
          variables.push_back({{begin, begin + symbol.st_size}, &names.at(symbol.st_name)});
      }
    }
  }
  close(file);
  return variables;
}

// Those of the module that holds `address`.
std::vector<Symbol> variables_beside(Address address) {
  for (const Object& object : program_objects()) {
    if (object.range().holds(address)) return symbols_of(object, STT_OBJECT);
  }
  return {};
}

std::optional<Symbol> variable_at(const std::vector<Symbol>& variables, Address address) {
  for (const Symbol& variable : variables) {
    if (variable.covers({address, address + 1})) return variable;
  }
  return std::nullopt;
}

// Compilers number a function's statics, as in work.3. A guard has its variable's name.
std::optional<std::string> name_of(const std::optional<Symbol>& variable) {
  if (!variable) return std::nullopt;
  std::string name = variable->name.substr(0, variable->name.find('.', 1));
  if (name.starts_with("_ZGV")) name.erase(2, 2);
  return name.starts_with("_Z") ? boost::core::demangle(name.c_str()) : name;
}

std::optional<std::string> name_at(Address address) {
  return name_of(variable_at(variables_beside(address), address));
}

// A word of static storage that points into the same heap block.
Address owner_of(Address address) {
  const Range slot = heap::Lock().arena().slot_of(address);
  for (const Range& range : readable_variables()) {
    if (heap::is_tracked(range.begin)) continue;
    for (const Word& word : range.area()) {
      if (read_word(word) - slot.begin < slot.size()) return address_of(&word);
    }
  }
  return 0;
}

}  // namespace

std::string describe_variable(Address address) {
  if (heap::is_tracked(address)) {
    const std::optional<std::string> name = name_at(owner_of(address));
    return name ? fmt::format("memory that `{}` owns", *name) : "memory that a global owns";
  }
  const std::optional<std::string> name = name_at(address);
  std::string text = name ? fmt::format("the static variable `{}`", *name) : "a static variable";
  if (const SystemLibrary* library = system_library_at(address))
    text += fmt::format(" of {}", library->object.file_name());
  return text;
}

std::optional<std::string> name_thread_local(const Object& object, std::size_t offset) {
  const std::optional<Symbol> variable = variable_at(symbols_of(object, STT_TLS), offset);
  return variable && variable->name == "__tls_guard" ? std::nullopt : name_of(variable);
}

std::vector<Address> functions_of(const Object& object) {
  std::vector<Address> functions;
  for (const Symbol& symbol : symbols_of(object, STT_FUNC)) functions.push_back(symbol.begin);
  return functions;
}

// The guard of _Zname is _ZGVname. Two files may each have a static of that name.
std::optional<Range> variable_guarded_by(Address guard) {
  const std::vector<Symbol> variables = variables_beside(guard);
  const std::optional<Symbol> flag = variable_at(variables, guard);
  if (!flag || !flag->name.starts_with("_ZGV")) return std::nullopt;
  const auto stem = [](std::string_view name) { return name.substr(0, name.find('.')); };
  const std::string name = fmt::format("_Z{}", stem(flag->name).substr(4));
  const auto distance = [&](const Range& range) {
    return std::max(range.begin, guard) - std::min(range.begin, guard);
  };
  std::optional<Range> nearest;
  for (const Symbol& variable : variables) {
    if (stem(variable.name) == name && (!nearest || distance(variable) < distance(*nearest)))
      nearest = variable;
  }
  return nearest;
}

}  // namespace tarn::globals
