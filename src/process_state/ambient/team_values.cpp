#include "process_state/ambient/team_values.hpp"

#include <cxxabi.h>

#include <algorithm>

#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"

// Null unless the program uses OpenMP.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int omp_get_num_threads();
[[gnu::weak]] int omp_get_thread_num();
[[gnu::weak]] int omp_get_level();
[[gnu::weak]] int omp_get_ancestor_thread_num(int level);
[[gnu::weak]] void GOMP_parallel(void (*region)(void*), void* data, unsigned threads,
                                 unsigned flags);
}
// NOLINTEND(readability-identifier-naming)

namespace tarn::ambient {
namespace {

// Of this thread's last team, or 0 for the default. A smaller team would end the other threads.
[[gnu::tls_model("initial-exec")]] constinit thread_local unsigned team_size = 0;

std::size_t member_number() { return static_cast<std::size_t>(omp_get_ancestor_thread_num(1)) - 1; }

globals::Address thread_pointer() { return globals::address_of(__builtin_thread_pointer()); }

void on_other_members(unsigned threads, absl::FunctionRef<void()> work) {
  const auto region = [](void* given) {
    note_callers_member();
    if (omp_get_thread_num() != 0) (*static_cast<decltype(work)*>(given))();
  };
  GOMP_parallel(region, &work, threads, 0);
}

void keep(TeamValues& team, std::vector<ThreadValues> values) {
  team.members.resize(std::max(team.members.size(), member_number() + 1));
  team.members[member_number()] = std::move(values);
}

}  // namespace

void note_callers_member() {
  if (omp_get_thread_num() != 0) return globals::heap::track_like_main();
  if (omp_get_num_threads() > 1) team_size = static_cast<unsigned>(omp_get_num_threads());
}

TeamValues TeamValues::capture() {
  TeamValues team;
  // A child that is forked after a team has been made hangs in its first region, so none is made
  // just to look. One of the static initialisers' has not been seen.
  if (team_size == 0 && !globals::start().has_threads) return team;
  if (!has_own_thread_locals() || omp_get_level() > 0) return team;
  std::mutex mutex;
  std::size_t bytes = 0;
  on_other_members(team_size, [&] {
    std::vector<ThreadValues> values = capture_own_thread_locals();
    const std::lock_guard lock(mutex);
    for (const ThreadValues& stretch : values) bytes += stretch.bytes.size();
    if (!values.empty() && bytes <= kMostBytes) keep(team, std::move(values));
  });
  return bytes <= kMostBytes ? team : TeamValues{.is_withheld = true};
}

void TeamValues::install() const {
  if (members.empty() || omp_get_level() > 0) return;
  on_other_members(std::max(team_size, static_cast<unsigned>(members.size()) + 1), [this] {
    if (member_number() < members.size()) assign_thread_locals(members[member_number()]);
    for (const auto& [member, function, distance, module] : destructors) {
      if (member != member_number()) continue;
      abi::__cxa_thread_atexit(reinterpret_cast<void (*)(void*)>(function),
                               reinterpret_cast<void*>(thread_pointer() + distance),
                               reinterpret_cast<void*>(module));
    }
  });
}

std::vector<globals::Range> TeamValues::places() const {
  std::vector<globals::Range> places;
  for (const std::vector<ThreadValues>& member : members) {
    for (const ThreadValues& stretch : member) {
      const globals::Address begin = globals::address_of(stretch.bytes.data());
      places.push_back({begin, begin + stretch.bytes.size()});
    }
  }
  return places;
}

void KeptTeam::leave_destructor(void (*destroy)(void*), void* object, void* module) {
  const std::lock_guard lock(mutex_);
  (changed_ ? *changed_ : changed_.emplace(callers_))
      .destructors.push_back({member_number(), reinterpret_cast<globals::Address>(destroy),
                              globals::address_of(object) - thread_pointer(),
                              globals::address_of(module)});
}

bool KeptTeam::run_as_member(absl::FunctionRef<void()> region) {
  std::unique_lock lock(mutex_);
  const std::vector<ThreadValues> before = member_number() < values().members.size()
                                               ? values().members[member_number()]
                                               : std::vector<ThreadValues>();
  for (const globals::Range& place : thread_local_places()) places_.insert(place);
  lock.unlock();
  assign_thread_locals(before);
  region();
  std::vector<ThreadValues> after = capture_own_thread_locals();
  if (after == before) return false;
  lock.lock();
  keep(changed_ ? *changed_ : changed_.emplace(callers_), std::move(after));
  return true;
}

}  // namespace tarn::ambient
