#include "process_state/globals/linking.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <set>
#include <string>

#include "base/check.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/system_libraries.hpp"
#include "process_state/globals/variables.hpp"

// From the unwinder, which otherwise knows only where objects were first loaded.
extern "C" void __register_frame(const void* frames);

namespace tarn::globals {
namespace {

Range range_of(const Elf64_Phdr& segment, Address base) {
  return {base + segment.p_vaddr, base + segment.p_vaddr + segment.p_memsz};
}

// The tables that are read-only once they have been relocated.
void protect_tables(const Object& object, Address shift, int protection) {
  for (const Elf64_Phdr& segment : object.segments()) {
    if (segment.p_type != PT_GNU_RELRO) continue;
    const Range tables = range_of(segment, object.base() + shift);
    protect({page_of(tables.begin), page_of(tables.end)}, protection);
  }
}

void map_again(const Move& move) {
  const int file = open(move.object.file(), O_RDONLY | O_CLOEXEC);
  TARN_CHECK(file >= 0);
  for (const Elf64_Phdr& segment : move.object.segments()) {
    if (segment.p_type != PT_LOAD) continue;
    const Range old = pages_around(range_of(segment, move.object.base()));
    const Range fresh{old.begin + move.shift, old.end + move.shift};
    if ((segment.p_flags & PF_W) != 0) {
      TARN_CHECK(protect(fresh, PROT_READ | PROT_WRITE));
      restore({{.live = fresh.area(), .saved = old.area()}});
      continue;
    }
    const int protection = PROT_READ | ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
    TARN_CHECK(mmap(fresh.area().data(), fresh.size(), protection, MAP_PRIVATE | MAP_FIXED, file,
                    static_cast<off_t>(page_of(segment.p_offset))) != MAP_FAILED);
  }
  close(file);
}

// The index of the frames starts with four bytes of format, and then the distance to them.
void register_frames(const Move& move) {
  for (const Elf64_Phdr& segment : move.object.segments()) {
    if (segment.p_type != PT_GNU_EH_FRAME) continue;
    const auto* index =
        reinterpret_cast<const std::int32_t*>(move.object.base() + move.shift + segment.p_vaddr);
    __register_frame(reinterpret_cast<const std::byte*>(index + 1) + index[1]);
  }
}

struct Moved : Range {
  Address shift = 0;
};

Address shift_at(const std::vector<Moved>& moved, Address address) {
  const Moved* found = find_range(moved, address);
  return found != nullptr ? found->shift : 0;
}

// A word that the dynamic linker has set to an address, and the address that it should be.
struct Patch {
  Address slot = 0;
  Word value = 0;
};

void list_patches(const Object& object, const std::vector<Moved>& moved,
                  std::vector<Patch>& patches) {
  const Address own_shift = shift_at(moved, object.range().begin);
  const auto add = [&](Address slot, Address shift) {
    if (shift != 0) patches.push_back({slot, read_unaligned(slot) + shift});
  };
  for (const auto& list : {object.relocations(), object.call_relocations()}) {
    for (const Elf64_Rela& entry : list) {
      const Address slot = object.base() + entry.r_offset;
      const unsigned type = ELF64_R_TYPE(entry.r_info);
      if (type == kRelativeRelocation) {
        add(slot, own_shift);
      } else if (type != kCopyRelocation && type != 0) {
        // An addend may lead out of the object that defines the symbol.
        const Address addend = ELF64_R_SYM(entry.r_info) != 0 ? entry.r_addend : 0;
        add(slot, shift_at(moved, read_unaligned(slot) - addend));
      }
    }
  }
  if (own_shift == 0) return;
  for (const Address slot : object.packed_relocations()) add(slot, own_shift);
}

// A library's variable that the executable names was copied there, with the pointers in it.
struct Copy {
  Address from = 0;
  Range to;
};

std::vector<Copy> copies_from(const std::vector<Move>& moves, const Object& executable) {
  std::vector<Copy> copies;
  const std::span symbols = executable.symbols();
  for (const Elf64_Rela& entry : executable.relocations()) {
    if (ELF64_R_TYPE(entry.r_info) != kCopyRelocation) continue;
    const Elf64_Sym& wanted = symbols[ELF64_R_SYM(entry.r_info)];
    const Address to = executable.base() + entry.r_offset;
    for (const auto& [library, shift] : moves) {
      if (library.path().empty() || wanted.st_size < sizeof(Word)) continue;
      for (const Elf64_Sym& symbol : library.symbols()) {
        if (symbol.st_size != wanted.st_size || !is_variable(symbol) ||
            library.name_of(symbol) != executable.name_of(wanted))
          continue;
        const Copy copy{library.base() + symbol.st_value, {to, to + symbol.st_size}};
        if (read_unaligned(copy.from) == read_unaligned(to)) copies.push_back(copy);
      }
    }
  }
  return copies;
}

using Redirects = std::map<std::string, Address, std::less<>>;

Redirects& redirects() {
  static auto& by_name = *new Redirects;
  return by_name;
}

void apply_to(const Object& object, const Redirects& functions) {
  const std::span symbols = object.symbols();
  protect_tables(object, 0, PROT_READ | PROT_WRITE);
  for (const auto& list : {object.relocations(), object.call_relocations()}) {
    for (const Elf64_Rela& entry : list) {
      const unsigned type = ELF64_R_TYPE(entry.r_info);
      if (type != kCallRelocation && type != kTableRelocation) continue;
      const auto found = functions.find(object.name_of(symbols[ELF64_R_SYM(entry.r_info)]));
      if (found != functions.end()) write_unaligned(object.base() + entry.r_offset, found->second);
    }
  }
  protect_tables(object, 0, PROT_READ);
}

// Looks for x86-64's `call *slot(%rip)`. The code that starts and ends a program always has two.
bool calls_past_jump_table(const Object& object) {
  constexpr std::string_view kCall = "\xff\x15";
  const std::span symbols = object.symbols();
  std::set<Address> slots;
  for (const Elf64_Rela& entry : object.relocations()) {
    if (ELF64_R_TYPE(entry.r_info) != kTableRelocation) continue;
    const std::string_view name = object.name_of(symbols[ELF64_R_SYM(entry.r_info)]);
    if (name != "__libc_start_main" && name != "__cxa_finalize")
      slots.insert(object.base() + entry.r_offset);
  }
  for (const Range& pages : object.code_pages()) {
    std::int32_t distance = 0;
    const std::string_view code(reinterpret_cast<const char*>(pages.begin),
                                pages.size() - sizeof distance);
    for (auto at = code.find(kCall); at != std::string_view::npos; at = code.find(kCall, at + 1)) {
      std::memcpy(&distance, code.data() + at + kCall.size(), sizeof distance);
      if (slots.contains(pages.begin + at + kCall.size() + sizeof distance + distance)) return true;
    }
  }
  return false;
}

}  // namespace

void move_objects(const std::vector<Move>& moves) {
  if (moves.empty()) return;
  std::vector<Moved> moved;
  moved.reserve(moves.size());
  for (const Move& move : moves) moved.push_back({move.object.range(), move.shift});
  std::ranges::sort(moved, {}, &Range::begin);
  const std::vector<Object> objects = loaded_objects();
  const std::vector<Copy> copies = copies_from(moves, objects.front());
  std::vector<Patch> patches;
  for (const Object& object : objects) list_patches(object, moved, patches);

  // The new mappings are whole before anything leads to them, since this code calls some of them.
  for (const Move& move : moves) map_again(move);
  for (const auto [slot, value] : patches) {
    if (const Address shift = shift_at(moved, slot)) write_unaligned(slot + shift, value);
  }
  for (const Object& object : objects) protect_tables(object, 0, PROT_READ | PROT_WRITE);
  for (const auto [slot, value] : patches) write_unaligned(slot, value);
  for (const auto& [from, to] : copies) {
    for (Address offset = 0; offset + sizeof(Word) <= to.size(); offset += sizeof(Word))
      write_unaligned(to.begin + shift_at(moved, to.begin) + offset, read_unaligned(from + offset));
  }
  for (const Object& object : objects) protect_tables(object, 0, PROT_READ);
  for (const Move& move : moves) {
    protect_tables(move.object, move.shift, PROT_READ);
    register_frames(move);
  }
  for (link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next)
    object->l_addr += shift_at(moved, address_of(object->l_ld));
}

void redirect(std::string_view name, Address function) {
  redirects().insert_or_assign(std::string(name), function);
  for (const Object& object : own_objects()) apply_redirects(object);
}

void apply_redirects(const Object& object) { apply_to(object, redirects()); }

void redirect(const Object& object, std::string_view name, Address function) {
  apply_to(object, {{std::string(name), function}});
}

void wrap_calls(absl::FunctionRef<Address(std::string_view, Address)> wrap) {
  for (const Object& object : own_objects()) {
    protect_tables(object, 0, PROT_READ | PROT_WRITE);
    for (const Elf64_Rela& entry : object.call_relocations()) {
      const Address slot = object.base() + entry.r_offset;
      const Address function = read_unaligned(slot);
      if (function == 0 || find_range(start().own_modules, function) != nullptr) continue;
      write_unaligned(
          slot, wrap(object.name_of(object.symbols().data()[ELF64_R_SYM(entry.r_info)]), function));
    }
    protect_tables(object, 0, PROT_READ);
  }
}

bool has_unwrapped_calls() { return std::ranges::any_of(own_objects(), calls_past_jump_table); }

std::map<std::string_view, Address> functions_pointed_to() {
  std::map<std::string_view, Address> functions;
  for (const Object& object : own_objects()) {
    const std::span symbols = object.symbols();
    for (const Elf64_Rela& entry : object.relocations()) {
      const Elf64_Sym& symbol = symbols.data()[ELF64_R_SYM(entry.r_info)];
      if (symbol.st_shndx != SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) continue;
      const std::string_view name = object.name_of(symbol);
      if (!functions.contains(name)) functions[name] = address_of(dlsym(RTLD_DEFAULT, name.data()));
    }
  }
  std::erase_if(functions, [](const auto& function) {
    return find_range(start().own_modules, function.second) != nullptr;
  });
  return functions;
}

void redirect_pointers(const std::map<Address, Address>& functions) {
  const auto change = [&](Address place) {
    if (const auto found = functions.find(read_unaligned(place)); found != functions.end())
      write_unaligned(place, found->second);
  };
  // Each launch goes back to one of the copies.
  const auto change_all = [&](const Object& object, std::initializer_list<const Snapshot*> copies) {
    protect_tables(object, 0, PROT_READ | PROT_WRITE);
    for (const Elf64_Rela& entry : object.relocations()) {
      const Address slot = object.base() + entry.r_offset;
      if (ELF64_R_TYPE(entry.r_info) != kPointerRelocation ||
          !functions.contains(read_unaligned(slot)))
        continue;
      change(slot);
      for (const Snapshot* copy : copies) {
        for (const auto& [live, saved] : copy->parts()) {
          if (range_of(live).covers({slot, slot + sizeof(Word)}))
            change(address_of(saved.data()) + (slot - address_of(live.data())));
        }
      }
    }
    protect_tables(object, 0, PROT_READ);
  };
  for (const Object& object : own_objects())
    change_all(object, {&start().loaded, &start().started});
  for (const SystemLibrary& library : system_libraries())
    change_all(library.object, {&library.loaded});
}

void rebind(const Object& object, Address from, Address to) {
  for (const Elf64_Rela& entry : object.relocations()) {
    const Address slot = object.base() + entry.r_offset;
    if (ELF64_R_TYPE(entry.r_info) != kTableRelocation || read_unaligned(slot) != from) continue;
    protect_tables(object, 0, PROT_READ | PROT_WRITE);
    write_unaligned(slot, to);
    protect_tables(object, 0, PROT_READ);
  }
}

void take_over(const char* name, int& variable) {
  const auto imports_it = [&](const Object& object) {
    return std::ranges::count(object.imports(), std::string_view(name)) > 0;
  };
  if (std::ranges::none_of(own_objects(), imports_it)) return;
  const auto* held = static_cast<const int*>(dlsym(RTLD_DEFAULT, name));
  if (held == nullptr || find_range(start().own_modules, address_of(held)) != nullptr) return;
  variable = *held;
  for (const Object& object : loaded_objects())
    rebind(object, address_of(held), address_of(&variable));
}

}  // namespace tarn::globals
