#include "process_state/ambient/team_values.hpp"

#include <algorithm>
#include <mutex>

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
  if (omp_get_level == nullptr || !globals::has_started()) return team;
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

bool TeamValues::run_as_member(absl::FunctionRef<void()> region) const {
  const std::vector<ThreadValues> as_new;
  const auto& before = member_number() < members.size() ? members[member_number()] : as_new;
  assign_thread_locals(before);
  region();
  return capture_own_thread_locals() != before;
}

}  // namespace tarn::ambient
