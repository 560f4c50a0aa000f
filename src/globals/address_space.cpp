#include "globals/address_space.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <fstream>
#include <limits>
#include <string_view>

#include "base/range_set.hpp"

namespace tarn::globals {
namespace {

#if defined(__x86_64__)
constexpr unsigned kCopyRelocation = R_X86_64_COPY;
#elif defined(__aarch64__)
constexpr unsigned kCopyRelocation = R_AARCH64_COPY;
#endif

// A mapping this large is a sanitizer's, and a word that falls in it is only a number.
constexpr std::size_t kShadowBytes = std::size_t{1} << 42;

// The executable comes first.
std::vector<dl_phdr_info> loaded_objects() {
  std::vector<dl_phdr_info> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        static_cast<std::vector<dl_phdr_info>*>(list)->push_back(*object);
        return 0;
      },
      &objects);
  return objects;
}

std::span<const Elf64_Phdr> segments_of(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

Address round_up(Address address) { return (address + sizeof(Word) - 1) & ~(sizeof(Word) - 1); }
Address round_down(Address address) { return address & ~(sizeof(Word) - 1); }

Range range_of(const dl_phdr_info& object) {
  Range range{.begin = std::numeric_limits<Address>::max()};
  for (const Elf64_Phdr& segment : segments_of(object)) {
    if (segment.p_type != PT_LOAD) continue;
    range.begin = std::min(range.begin, object.dlpi_addr + segment.p_vaddr);
    range.end = std::max(range.end, round_up(object.dlpi_addr + segment.p_vaddr + segment.p_memsz));
  }
  std::string_view name = object.dlpi_name;
  name.remove_prefix(name.rfind('/') + 1);
  range.id = XXH3_64bits_withSeed(object.dlpi_phdr, segments_of(object).size_bytes(),
                                  XXH3_64bits(name.data(), name.size()));
  return range;
}

// Adds what the dynamic linker and libraries write: the jump table, and variables such as stdout.
void add_linker_ranges(const Elf64_Dyn* entry, RangeSet& ranges, Address base) {
  std::array<Address, DT_NUM> value{};  // The C library has already relocated the addresses.
  for (; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag < DT_NUM) value.at(entry->d_tag) = entry->d_un.d_val;
  }
  if (value[DT_PLTGOT] != 0) {
    const std::size_t slots = 3 + value[DT_PLTRELSZ] / sizeof(Elf64_Rela);
    ranges.add(value[DT_PLTGOT], value[DT_PLTGOT] + slots * sizeof(Word));
  }
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(value[DT_SYMTAB]);
  for (const Elf64_Rela& relocation : std::span(reinterpret_cast<const Elf64_Rela*>(value[DT_RELA]),
                                                value[DT_RELASZ] / sizeof(Elf64_Rela))) {
    if (ELF64_R_TYPE(relocation.r_info) != kCopyRelocation) continue;
    const Address begin = base + relocation.r_offset;
    ranges.add(begin, begin + symbols[ELF64_R_SYM(relocation.r_info)].st_size);
  }
}

}  // namespace

std::size_t page_size() { return static_cast<std::size_t>(getpagesize()); }

bool is_mapped(Address address) {
  void* page = reinterpret_cast<void*>(address & ~(page_size() - 1));
  return msync(page, 1, MS_ASYNC) == 0 || errno != ENOMEM;
}

std::vector<Range> modules() {
  std::vector<Range> ranges;
  for (const dl_phdr_info& object : loaded_objects()) ranges.push_back(range_of(object));
  std::ranges::sort(ranges);
  return ranges;
}

Range executable() { return range_of(loaded_objects().front()); }

std::vector<Area> global_areas() {
  const dl_phdr_info object = loaded_objects().front();
  RangeSet left_out;
  for (const Elf64_Phdr& segment : segments_of(object)) {
    const Address begin = object.dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_GNU_RELRO) left_out.add(begin, begin + segment.p_memsz);
    if (segment.p_type == PT_DYNAMIC) {
      left_out.add(begin, begin + segment.p_memsz);
      add_linker_ranges(reinterpret_cast<const Elf64_Dyn*>(begin), left_out, object.dlpi_addr);
    }
  }
  std::vector<Area> areas;
  // Rounds outwards, because a word that is partly the program's must travel.
  const auto add = [&](Address begin, Address end) {
    if (begin < end) areas.push_back(area_at(round_down(begin), round_up(end) - round_down(begin)));
  };
  for (const Elf64_Phdr& segment : segments_of(object)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) == 0) continue;
    Address next = object.dlpi_addr + segment.p_vaddr;
    const Address end = next + segment.p_memsz;
    for (const auto& [gap_begin, gap_end] : left_out.runs()) {
      if (round_up(gap_begin) >= round_down(gap_end)) continue;
      add(next, std::min(gap_begin, end));
      next = std::max(next, gap_end);
    }
    add(next, end);
  }
  return areas;
}

std::vector<Range> mappings() {
  std::vector<Range> ranges;
  std::ifstream lines("/proc/self/maps");
  char dash = 0;
  char readable = 0;
  for (Range range; lines >> std::hex >> range.begin >> dash >> range.end >> readable;) {
    if (readable == 'r' && range.size() < kShadowBytes) ranges.push_back(range);
    lines.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return ranges;
}

}  // namespace tarn::globals
