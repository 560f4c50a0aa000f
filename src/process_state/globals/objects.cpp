#include "process_state/globals/objects.hpp"

#include <dlfcn.h>
#include <xxhash.h>

#include <limits>

namespace tarn::globals {
namespace {

// Flags the objects that those already flagged need, directly or not, but none of `barred`.
std::vector<bool> with_needed(const std::vector<Object>& objects, std::vector<bool> flags,
                              const std::vector<bool>& barred) {
  std::vector<std::size_t> pending;
  std::vector<std::array<std::string_view, 3>> names;
  for (std::size_t i = 0; i < objects.size(); ++i) {
    if (flags[i]) pending.push_back(i);
    names.push_back(objects[i].names());
  }
  for (std::size_t next = 0; next < pending.size(); ++next) {
    const std::vector<std::string_view> needed = objects[pending[next]].needs();
    for (std::size_t i = 0; i < objects.size(); ++i) {
      if (flags[i] || barred[i] || std::ranges::find_first_of(needed, names[i]) == needed.end())
        continue;
      flags[i] = true;
      pending.push_back(i);
    }
  }
  return flags;
}

// A library is known by how its file's name begins, and by how one of its own symbols does, since
// a program's own library may have any name.
struct Mark {
  std::string_view file;
  std::string_view symbol;
};

bool has_any(const Object& object, std::initializer_list<Mark> marks) {
  return std::ranges::any_of(marks, [&](const Mark& mark) {
    return object.file_name().starts_with(mark.file) &&
           std::ranges::any_of(object.symbols(), [&](const Elf64_Sym& symbol) {
             return symbol.st_shndx != SHN_UNDEF && object.name_of(symbol).starts_with(mark.symbol);
           });
  });
}

// A sanitizer's counts too.
bool is_runtime(const Object& object) {
  return object.range().holds(reinterpret_cast<Address>(&is_runtime)) ||
         has_any(object, {{"libtarn_dynamic.", "_ZN4tarn"},
                          {"libasan.", "__asan_"},
                          {"libubsan.", "__ubsan_"},
                          {"libtsan.", "__tsan_"},
                          {"liblsan.", "__lsan_"}});
}

std::vector<bool> flag_runtime(const std::vector<Object>& objects) {
  std::vector<bool> flags(objects.size());
  for (std::size_t i = 1; i < objects.size(); ++i) flags[i] = is_runtime(objects[i]);
  return with_needed(objects, flags, std::vector<bool>(objects.size()));
}

std::vector<Object> flagged(const std::vector<Object>& objects, const std::vector<bool>& flags) {
  std::vector<Object> kept;
  for (std::size_t i = 0; i < objects.size(); ++i) {
    if (flags[i]) kept.push_back(objects[i]);
  }
  return kept;
}

}  // namespace

Object::Object(const dl_phdr_info& loaded)
    : path_(loaded.dlpi_name),
      base_(loaded.dlpi_addr),
      thread_locals_(address_of(loaded.dlpi_tls_data)),
      segments_(loaded.dlpi_phdr, loaded.dlpi_phnum) {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_DYNAMIC) continue;
    dynamic_ = {reinterpret_cast<const Elf64_Dyn*>(base_ + segment.p_vaddr),
                segment.p_memsz / sizeof(Elf64_Dyn)};
  }
}

Word Object::value_of(Elf64_Sxword tag) const {
  const auto entry = std::ranges::find(dynamic_, tag, &Elf64_Dyn::d_tag);
  return entry != dynamic_.end() ? entry->d_un.d_val : 0;
}

// The C library relocates these addresses, unless they are in read-only memory. Those of an object
// that has been moved still lead to its first mapping.
template <class T>
const T* Object::table_of(Elf64_Sxword tag) const {
  const Address address = value_of(tag);
  return reinterpret_cast<const T*>(address != 0 && address >> 32 == 0 ? base_ + address : address);
}

std::string_view Object::text_at(std::size_t offset) const {
  return table_of<char>(DT_STRTAB) + offset;
}

Range Object::range() const {
  Range range{.begin = std::numeric_limits<Address>::max(),
              .id = XXH3_64bits(segments_.data(), segments_.size_bytes())};
  const auto bytes_of = [&](const Elf64_Phdr& segment) {
    return std::string_view(reinterpret_cast<const char*>(base_ + segment.p_vaddr),
                            segment.p_memsz);
  };
  const auto has_build_id = [&](const Elf64_Phdr& segment) {
    constexpr std::string_view kTypeAndName("\3\0\0\0GNU\0", 8);
    return segment.p_type == PT_NOTE &&
           bytes_of(segment).find(kTypeAndName) != std::string_view::npos;
  };
  // The executable itself travels. A library with no build ID is known by its code and constants.
  const bool is_told_by_notes = path_.empty() || std::ranges::any_of(segments_, has_build_id);
  for (const Elf64_Phdr& segment : segments_) {
    const Address begin = base_ + segment.p_vaddr;
    if (is_told_by_notes ? segment.p_type == PT_NOTE
                         : segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R)
      range.id = XXH3_64bits_withSeed(bytes_of(segment).data(), segment.p_memsz, range.id);
    if (segment.p_type == PT_LOAD) {
      range.begin = std::min(range.begin, begin);
      range.end = std::max(range.end, round_up(begin + segment.p_memsz));
    }
  }
  range.id = XXH3_64bits_withSeed(file_name().data(), file_name().size(), range.id);
  return range;
}

std::span<const Elf64_Rela> Object::relocations() const {
  return {table_of<Elf64_Rela>(DT_RELA), value_of(DT_RELASZ) / sizeof(Elf64_Rela)};
}

std::span<const Elf64_Rela> Object::call_relocations() const {
  return {table_of<Elf64_Rela>(DT_JMPREL), value_of(DT_PLTRELSZ) / sizeof(Elf64_Rela)};
}

// An even entry names a word. An odd one has a bit for each of the next 63.
std::vector<Address> Object::packed_relocations() const {
  constexpr Elf64_Sxword kSize = 35;  // DT_RELRSZ and DT_RELR, which older headers lack.
  constexpr Elf64_Sxword kTable = 36;
  std::vector<Address> slots;
  Address next = 0;
  for (const Word entry : std::span(table_of<Word>(kTable), value_of(kSize) / sizeof(Word))) {
    if (entry % 2 == 0) {
      next = slots.emplace_back(base_ + entry) + sizeof(Word);
      continue;
    }
    for (int bit = 1; bit < 64; ++bit, next += sizeof(Word)) {
      if ((entry >> bit) % 2 != 0) slots.push_back(next);
    }
  }
  return slots;
}

Range Object::jump_table() const {
  if (call_relocations().empty()) return {};
  const auto [first, last] = std::ranges::minmax(call_relocations(), {}, &Elf64_Rela::r_offset);
  return {base_ + first.r_offset, base_ + last.r_offset + sizeof(Word)};
}

std::vector<Range> Object::code_pages() const {
  std::vector<Range> pages;
  for (const Elf64_Phdr& segment : segments_) {
    const Address begin = base_ + segment.p_vaddr;
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
      pages.push_back(pages_around({begin, begin + segment.p_memsz}));
  }
  return pages;
}

// Only the hash tables tell how many there are.
std::span<const Elf64_Sym> Object::symbols() const {
  const auto* first = table_of<Elf64_Sym>(DT_SYMTAB);
  if (const auto* plain = table_of<std::uint32_t>(DT_HASH)) return {first, plain[1]};
  const auto* header = table_of<std::uint32_t>(DT_GNU_HASH);
  if (header == nullptr) return {};
  const std::uint32_t unhashed = header[1];
  const std::span buckets(header + 4 + std::size_t{2} * header[2], header[0]);
  std::uint32_t last = std::ranges::max(buckets);
  if (last >= unhashed) {
    const std::uint32_t* chains = buckets.data() + buckets.size();
    while ((chains[last - unhashed] & 1) == 0) ++last;
    return {first, last + std::size_t{1}};
  }
  // An object that exports nothing has an empty table, and uses each symbol in a relocation.
  for (const auto& list : {relocations(), call_relocations()}) {
    for (const Elf64_Rela& entry : list)
      last = std::max<std::uint32_t>(last, ELF64_R_SYM(entry.r_info));
  }
  return {first, last + std::size_t{1}};
}

std::vector<std::string_view> Object::imports() const {
  std::vector<std::string_view> names;
  for (const Elf64_Sym& symbol : symbols()) {
    if (symbol.st_shndx == SHN_UNDEF) names.push_back(name_of(symbol));
  }
  return names;
}

std::vector<std::string_view> Object::needs() const {
  std::vector<std::string_view> needed;
  for (const Elf64_Dyn& entry : dynamic_)
    if (entry.d_tag == DT_NEEDED) needed.push_back(text_at(entry.d_un.d_val));
  return needed;
}

std::array<std::string_view, 3> Object::names() const {
  const Word soname = value_of(DT_SONAME);
  return {file_name(), path(), soname != 0 ? text_at(soname) : file_name()};
}

std::vector<Object> loaded_objects() {
  std::vector<Object> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        static_cast<std::vector<Object>*>(list)->emplace_back(*object);
        return 0;
      },
      &objects);
  return objects;
}

std::vector<Object> runtime_objects() {
  const std::vector<Object> objects = loaded_objects();
  return flagged(objects, flag_runtime(objects));
}

// No worker runs Tarn's code for files, so what that needs is free to be the program's too.
std::vector<Object> program_objects() {
  const std::vector<Object> objects = loaded_objects();
  std::vector<bool> tarns = flag_runtime(objects);
  for (std::size_t i = 1; i < objects.size(); ++i)
    tarns[i] = tarns[i] || has_any(objects[i], {{"libtarn_files.", "_ZN4tarn"}});
  std::vector<bool> executable(objects.size());
  executable[0] = true;
  return flagged(objects, with_needed(objects, executable, tarns));
}

Kind kind_of(const Object& object) {
  if (has_any(object, {{"libgfortran.", "_gfortran_"},
                       {"libquadmath.", "quadmath_"},
                       {"libgomp.", "GOMP_"},
                       {"libomp.", "__kmpc_"},
                       {"libiomp5.", "__kmpc_"},
                       {"libatomic.", "__atomic_"},
                       {"libmvec.", "_ZGV"}}))
    return Kind::kRuntime;
  if (has_any(object, {{"libblas.", "dgemm_"},
                       {"libcblas.", "cblas_dgemm"},
                       {"liblapack.", "dgetrf_"},
                       {"liblapacke.", "LAPACKE_"},
                       {"libopenblas", "openblas_get_corename"}}))
    return Kind::kLinearAlgebra;
  if (has_any(object, {{"libnetcdf.", "nc_open"},
                       {"libhdf5", "H5"},
                       {"libhdf5", "_ZN2H5"},
                       {"libhdf5", "__h5"}}))
    return Kind::kNetcdf;
  if (!object.path().starts_with("/lib") && !object.path().starts_with("/usr/lib"))
    return Kind::kOwn;
  return is_allocator(object) ? Kind::kRuntime : Kind::kSystem;
}

std::vector<Object> own_objects() {
  std::vector<Object> objects = program_objects();
  std::erase_if(objects, [](const Object& object) { return kind_of(object) != Kind::kOwn; });
  return objects;
}

bool is_allocator(const Object& library) {
  static const Address kMalloc = address_of(dlsym(RTLD_DEFAULT, "malloc"));
  return library.range().holds(kMalloc);
}

bool starts_threads(const Object& library) {
  return std::ranges::count(library.imports(), "pthread_create") > 0;
}

}  // namespace tarn::globals
