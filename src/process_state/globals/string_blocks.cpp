#include "process_state/globals/string_blocks.hpp"

#include <unwind.h>

#include <algorithm>
#include <array>

#include "process_state/globals/objects.hpp"

namespace tarn::globals {
namespace {

// The library's other blocks, such as a file's buffer, belong with state that can't travel.
bool is_for_strings(std::string_view symbol) {
  static constexpr std::array<std::string_view, 6> kScopes{"St10filesystem",
                                                           "St7__cxx1112basic_string",
                                                           "St7__cxx1115basic_stringbuf",
                                                           "St7__cxx1118basic_stringstream",
                                                           "St7__cxx1119basic_istringstream",
                                                           "St7__cxx1119basic_ostringstream"};
  // A member's name starts with _ZN and its qualifiers.
  symbol.remove_prefix(std::min(symbol.find_first_not_of("_ZNKRO"), symbol.size()));
  return std::ranges::any_of(kScopes, [&](auto scope) { return symbol.starts_with(scope); });
}

// Gives `visit` the return address of each frame, from the innermost, until it returns false.
template <class Visit>
void walk_stack(Visit visit) {
  const auto step = [](_Unwind_Context* frame, void* visitor) {
    return (*static_cast<Visit*>(visitor))(_Unwind_GetIP(frame)) ? _URC_NO_REASON
                                                                 : _URC_END_OF_STACK;
  };
  _Unwind_Backtrace(step, &visit);
}

}  // namespace

StringCode::StringCode() {
  for (const Object& object : runtime_objects()) {
    if (object.file_name().starts_with("libstdc++.")) library_ = object.range();
    for (const Elf64_Sym& symbol : object.symbols()) {
      const Address begin = object.base() + symbol.st_value;
      if (symbol.st_shndx != SHN_UNDEF && is_for_strings(object.name_of(symbol)))
        functions_.push_back({begin, begin + symbol.st_size});
    }
  }
  std::ranges::sort(functions_);
}

Address StringCode::find_client(Address caller) const {
  const auto is_strings = [&](Address code) { return find_range(functions_, code) != nullptr; };
  const auto is_librarys = [&](Address code) { return library_.holds(code) || is_strings(code); };
  if (!is_librarys(caller)) return 0;
  bool has_left_allocator = false;
  bool is_for_string = false;
  Address client = 0;
  walk_stack([&](Address code) {
    has_left_allocator |= code == caller;
    if (!has_left_allocator) return true;
    is_for_string |= is_strings(code);
    if (is_librarys(code)) return true;
    if (is_for_string) client = code;
    return false;
  });
  return client;
}

}  // namespace tarn::globals
