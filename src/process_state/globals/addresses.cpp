#include "process_state/globals/addresses.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <charconv>
#include <cinttypes>
#include <cstdio>

#include "process_state/globals/globals.hpp"
#include "process_state/globals/linking.hpp"

// Where the process's first stack has the count of its arguments, those, and its environment.
extern "C" void* __libc_stack_end;

namespace tarn::globals {
namespace {

// Set by the node. getenv doesn't work yet.
constexpr std::string_view kAddressesVariable = "TARN_CALLER_ADDRESSES=";
constexpr std::string_view kStartsVariable = "TARN_STARTS=";

// How much of what the caller's heap and mappings may grow into a worker keeps clear of.
constexpr Address kRoom = Address{32} << 30;
constexpr Address kStackRoom = Address{16} << 20;
// About one start in fifteen finds something in the way, unless addresses are not random.
constexpr int kMostStarts = 8;

struct State {
  std::vector<Range> reserved;
  std::vector<Range> in_place;
  bool has_own_modules = true;
};
State* state = nullptr;

std::vector<Object> shared_objects() {
  std::vector<Object> objects = program_objects();
  std::erase_if(objects, is_allocator);
  for (const Object& object : loaded_objects()) {
    const std::string_view name = object.file_name();
    if (name.starts_with("libm.so") || name.starts_with("libstdc++.so")) objects.push_back(object);
  }
  return objects;
}

// Ranges with an id are modules. The others are to be reserved.
std::vector<Range> parse(const char* text) {
  std::vector<Range> ranges;
  int length = 0;
  for (Range range; std::sscanf(text, "%" SCNx64 "-%" SCNx64 ":%" SCNx64 ",%n", &range.begin,
                                &range.end, &range.id, &length) == 3;
       text += length)
    ranges.push_back(range);
  return ranges;
}

bool is_reserved(const Range& range) {
  return std::ranges::any_of(state->reserved, [&](const Range& all) { return all.covers(range); });
}

bool reserve(const Range& pages) {
  // The stack must be able to grow.
  const bool is_free =
      address_of(__libc_stack_end) - pages.end > kStackRoom && map_if_free(pages, PROT_NONE);
  if (is_free) state->reserved.push_back(pages);
  return is_free;
}

void start_again(char** arguments, std::vector<char*> environment, int starts) {
  std::string count = fmt::format("{}{}", kStartsVariable, starts + 1);
  environment.insert(environment.end(), {count.data(), nullptr});
  execve(reinterpret_cast<const char*>(getauxval(AT_EXECFN)), arguments, environment.data());
}

// The entries that the program's libraries read as they start, before any body could be refused.
std::vector<std::string> libraries_environment() {
  std::vector<std::string> settings;
  for (const auto& [prefix, symbol] :
       {std::pair("OPENBLAS_", "openblas_get_corename"), {"GFORTRAN_", "_gfortran_st_open"}}) {
    if (dlsym(RTLD_DEFAULT, symbol) == nullptr) continue;
    for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry)
      if (std::string_view(*entry).starts_with(prefix)) settings.emplace_back(*entry);
  }
  return settings;
}

}  // namespace

std::string describe_addresses() {
  const Address stack_top = page_of(getauxval(AT_EXECFN)) + page_size();
  const Range program = pages_around(executable());
  // Mappings are made downwards from the dynamic linker.
  const std::vector<Range> loaded = modules();
  const Address mappings_top = pages_around(*find_range(loaded, _r_debug.r_brk)).end;
  RangeSet room;
  room.add(program.begin, std::max(program.end, page_of(address_of(sbrk(0)))) + kRoom);
  room.add(mappings_top - kRoom, mappings_top);
  room.add(stack_top - kStackRoom, stack_top);
  std::string text;
  for (const auto& ranges : {ranges_in(room), shared_modules()}) {
    for (const auto& [begin, end, id] : ranges)
      text += fmt::format("{:x}-{:x}:{:x},", begin, end, id);
  }
  for (const std::string& setting : libraries_environment())
    text += ';' + absl::BytesToHexString(setting);
  return text;
}

void take_callers_addresses() {
  state = new State;
  char** const arguments = static_cast<char**>(__libc_stack_end) + 1;
  char** entry = arguments;
  while (*entry++ != nullptr) {
  }
  std::vector<char*> environment;
  std::vector<Range> callers;
  std::vector<std::string> settings;  // What follows the addresses is for the environment.
  int starts = 1;
  for (; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with(kAddressesVariable)) {
      callers = parse(*entry + kAddressesVariable.size());
      settings = absl::StrSplit(*entry, ';');
      settings.erase(settings.begin());
      for (std::string& setting : settings) setting = absl::HexStringToBytes(setting);
    }
    if (text.starts_with(kStartsVariable)) {
      std::from_chars(*entry + kStartsVariable.size(), *entry + text.size(), starts);
    } else {
      environment.push_back(*entry);
    }
  }
  if (callers.empty()) return;
  if (starts == 1 && !settings.empty()) {
    for (std::string& setting : settings) environment.push_back(setting.data());
    start_again(arguments, environment, starts);
  }

  bool has_room = true;
  for (const Range& range : callers) {
    if (range.id == 0) has_room &= reserve(range);
  }
  if (!has_room && starts < kMostStarts) start_again(arguments, environment, starts);

  std::vector<Move> moves;
  for (const Object& object : shared_objects()) {
    const Range ours = object.range();
    const auto theirs = std::ranges::find(callers, ours.id, &Range::id);
    if (theirs == callers.end()) continue;
    const Range pages = pages_around(*theirs);
    if (*theirs != ours && !is_reserved(pages) && !reserve(pages)) {
      state->has_own_modules &= kind_of(object) != Kind::kOwn;
      continue;
    }
    state->in_place.push_back(pages);
    if (*theirs != ours) moves.push_back({object, theirs->begin - ours.begin});
  }
  move_objects(moves);
}

std::vector<Range> shared_modules() {
  std::vector<Range> ranges;
  for (const Object& object : shared_objects()) ranges.push_back(object.range());
  std::ranges::sort(ranges);
  return ranges;
}

bool has_callers_addresses() { return state->has_own_modules && !state->in_place.empty(); }

bool is_in_place(const Range& module) {
  return std::ranges::count(state->in_place, pages_around(module)) > 0;
}

bool is_callers(const Range& range) {
  return is_reserved(range) ||
         std::ranges::any_of(state->in_place, [&](const Range& all) { return all.covers(range); });
}

}  // namespace tarn::globals
