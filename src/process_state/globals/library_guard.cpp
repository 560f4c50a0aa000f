#include "process_state/globals/library_guard.hpp"

#include <fmt/ranges.h>
#include <sys/mman.h>

#include "process_state/globals/addresses.hpp"
#include "process_state/globals/linking.hpp"
#include "process_state/globals/protection.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/globals/system_libraries.hpp"

namespace tarn::globals {
namespace {

// The pages of one library.
class Guard {
 public:
  Guard(const Object& library, SystemLibrary* system)
      : system_(system), name_(library.file_name()), code_(library.code_pages()) {
    if (system == nullptr) return;
    for (const Area area : system->loaded.areas()) data_.push_back(pages_around(range_of(area)));
  }

  SystemLibrary* system() const { return system_; }  // Null for NetCDF and HDF5.
  std::string_view name() const { return name_; }
  bool is_closed() const { return is_closed_; }
  bool was_used() const { return was_used_; }

  bool holds(Address address) const {
    const auto holds_it = [=](const Range& pages) { return pages.covers({address, address + 1}); };
    return std::ranges::any_of(code_, holds_it) || std::ranges::any_of(data_, holds_it);
  }

  void set_closed(bool is_closed) {
    const bool was_used = was_used_.exchange(false);
    if (is_closed == is_closed_ && !was_used) return;
    if (!is_closed) protect_all(false);
    is_closed_ = is_closed;
    if (is_closed) protect_all(true);
  }

  void note_use() { was_used_ = true; }
  void open_for_now() const { protect_all(false); }

 private:
  void protect_all(bool is_closed) const {
    for (const Range& pages : code_) protect(pages, PROT_READ | (is_closed ? 0 : PROT_EXEC));
    for (const Range& pages : data_) protect(pages, is_closed ? PROT_NONE : PROT_READ | PROT_WRITE);
  }

  SystemLibrary* const system_;
  const std::string_view name_;
  const std::vector<Range> code_;
  std::vector<Range> data_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> was_used_ = false;
};

struct State {
  std::deque<Guard> guards;
  // The system libraries that Tarn or the C++ library call, since those came first with some
  // instance of a template. They are in use from the start.
  std::vector<std::string_view> always_used;
  std::atomic<bool> has_uses = false;
  std::atomic<std::uint64_t> admissions = 0;
};
std::atomic<State*> state = nullptr;  // Null until a worker's first launch.

std::vector<std::string_view> libraries_under_runtime() {
  std::vector<std::string_view> names;
  std::vector<Address> targets;
  for (const Object& object : runtime_objects()) {
    for (const Elf64_Rela& entry : object.call_relocations())
      targets.push_back(read_unaligned(object.base() + entry.r_offset));
  }
  for (const SystemLibrary& library : system_libraries()) {
    if (std::ranges::any_of(targets, [&](Address target) { return library.range.holds(target); }))
      names.push_back(library.object.file_name());
  }
  return names;
}

// Its threads may be running, and it can't be given the caller's state under them.
void disable_if_threaded(const Object& library) {
  if (start().has_threads && !library.path().empty() && starts_threads(library))
    disable(library,
            "which starts threads before main, so a worker can't be given its state. Link a "
            "single-threaded build of it");
}

State* survey() {
  auto* fresh = new State{.always_used = libraries_under_runtime()};
  for (SystemLibrary& library : system_libraries())
    fresh->guards.emplace_back(library.object, &library);
  for (const Object& object : program_objects()) {
    if (kind_of(object) == Kind::kNetcdf) fresh->guards.emplace_back(object, nullptr);
    if (kind_of(object) == Kind::kOwn) disable_if_threaded(object);
  }
  return fresh;
}

Status needs(const std::vector<std::string_view>& libraries) {
  const std::string names = fmt::to_string(fmt::join(libraries, "/"));
  return {.code = Code::kNeedsLibraries,
          .message = "its body needs the state of " + names,
          .subject = names};
}

Status refuse_netcdf(std::string_view library) {
  return fault(Code::kNeedsSerial,
               "its body calls {}, which is not safe on several threads. Bring the data in with "
               "tarn import",
               library);
}

}  // namespace

Status admit_libraries(const Changes& changes) {
  if (state == nullptr) state = survey();
  State& all = *state;
  const auto is_sent = [&](std::string_view name) {
    return std::ranges::count(changes.libraries, name) > 0;
  };
  if (!std::ranges::all_of(all.always_used, is_sent)) return needs(all.always_used);
  for (const std::string& name : changes.libraries) {
    const SystemLibrary* library = find_system_library(name);
    if (library == nullptr || !is_in_place(library->range)) return other_build_of(name);
  }
  changes.linear_algebra.adopt();
  ++all.admissions;
  all.has_uses = false;
  for (Guard& guard : all.guards) {
    SystemLibrary* library = guard.system();
    guard.set_closed(library == nullptr || !is_sent(guard.name()));
    if (library == nullptr || library->travels.exchange(!guard.is_closed()) || guard.is_closed())
      continue;
    apply_redirects(library->object);
    disable_if_threaded(library->object);
  }
  return {};
}

bool absorb_library_fault(Address address, bool in_body) {
  State* all = state;
  if (all == nullptr) return false;
  const auto guard = std::ranges::find_if(
      all->guards, [=](const Guard& one) { return one.is_closed() && one.holds(address); });
  if (guard == all->guards.end()) return false;
  guard->note_use();
  all->has_uses = true;
  if (in_body) return false;
  guard->open_for_now();
  // The same fault again has another cause, such as a write to code.
  [[gnu::tls_model("initial-exec")]] static constinit thread_local std::pair<Address, std::uint64_t>
      last;
  const std::pair fault{address, all->admissions.load()};
  return std::exchange(last, fault) != fault;
}

Status check_libraries() {
  const State* all = state;
  if (all == nullptr || !all->has_uses) [[likely]]
    return {};
  std::vector<std::string_view> used;
  for (const Guard& guard : all->guards) {
    if (!guard.was_used()) continue;
    if (guard.system() == nullptr) return refuse_netcdf(guard.name());
    used.push_back(guard.name());
  }
  return used.empty() ? Status{} : needs(used);
}

}  // namespace tarn::globals
