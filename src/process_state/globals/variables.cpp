#include "process_state/globals/variables.hpp"

#include "base/range_set.hpp"
#include "process_state/globals/objects.hpp"

namespace tarn::globals {
namespace {

bool defines_variable(const Object& library, std::string_view name) {
  return std::ranges::any_of(library.symbols(), [&](const Elf64_Sym& symbol) {
    return is_variable(symbol) && library.name_of(symbol) == name;
  });
}

// Rounds inwards, because a word that is partly the program's must travel.
void add_whole_words(RangeSet& ranges, Address begin, Address end) {
  if (round_up(begin) < round_down(end)) ranges.add(round_up(begin), round_down(end));
}

// What the object may write once it is loaded, less what the dynamic linker does.
RangeSet data_of(const Object& object) {
  RangeSet writable;
  RangeSet linkers;
  for (const Elf64_Phdr& segment : object.segments()) {
    const Address begin = object.base() + segment.p_vaddr;
    const Address end = begin + segment.p_memsz;
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0) {
      writable.add(round_down(begin), round_up(end));
    } else if (segment.p_type == PT_GNU_RELRO || segment.p_type == PT_DYNAMIC) {
      add_whole_words(linkers, begin, end);
    }
  }
  add_whole_words(linkers, object.jump_table().begin, object.jump_table().end);
  return writable.without(linkers);
}

// An executable holds the libraries' variables that it names. These are the runtime's among them,
// such as stdout.
RangeSet runtime_variables(const Object& executable, std::span<const Object> libraries) {
  RangeSet ranges;
  for (const Elf64_Rela& relocation : executable.relocations()) {
    if (ELF64_R_TYPE(relocation.r_info) != kCopyRelocation) continue;
    const Elf64_Sym& symbol = executable.symbols()[ELF64_R_SYM(relocation.r_info)];
    const auto defines_it = [&](const Object& library) {
      return defines_variable(library, executable.name_of(symbol));
    };
    if (std::ranges::any_of(libraries, defines_it)) continue;
    const Address begin = executable.base() + relocation.r_offset;
    add_whole_words(ranges, begin, begin + symbol.st_size);
  }
  return ranges;
}

void add_areas(const RangeSet& ranges, std::vector<Area>& areas) {
  for (const auto& [begin, end] : ranges.runs()) areas.push_back(area_at(begin, end - begin));
}

}  // namespace

std::vector<Range> own_modules() {
  std::vector<Range> ranges;
  for (const Object& object : own_objects()) ranges.push_back(object.range());
  return ranges;
}

std::vector<Area> global_areas() {
  const std::vector<Object> objects = program_objects();
  const std::span libraries = std::span(objects).subspan(1);
  std::vector<Area> areas;
  add_areas(data_of(objects[0]).without(runtime_variables(objects[0], libraries)), areas);
  for (const Object& library : libraries) {
    if (kind_of(library) == Kind::kOwn) add_areas(data_of(library), areas);
  }
  return areas;
}

std::vector<Area> areas_of(const Object& library) {
  std::vector<Area> areas;
  add_areas(data_of(library), areas);
  return areas;
}

}  // namespace tarn::globals
