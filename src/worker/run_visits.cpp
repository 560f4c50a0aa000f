// Iterations that go to their data: how they are stopped where they start, and run where it is.
#include "worker/cpu_time.hpp"
#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr double kTurnNs = 300e3;
constexpr double kMostVisitGrowth = 2;
constexpr double kReadsOfALongVisit = 256;
constexpr Index kFewestTimed = 128;
constexpr double kLongestUntimedNs = 3e6;
constexpr std::size_t kLargestCallInWindow = 1024;

}  // namespace

void Run::run_sample(const std::shared_ptr<Party>& sample) {
  guests_.begin_sample(sample);
  start({.kind = Strand::Kind::kVisits});
  if (guests_.left_in_turn() > 0 || suspended_ > 0) visits_.stop_scouting();
}

void Run::scout(Errand errand, BlockNumber block, std::uint64_t place, const void* return_address) {
  if (replays_.may_leave(return_address) && ambient_.may_move()) [[likely]] {
    if (strand_.kind == Strand::Kind::kRows) {
      if (visits_.note(errand, block, place, cursor_.running_position())) [[likely]] {
        cursor_.finish_iteration();
        replays_.leave();
      }
    } else if (strand_.kind == Strand::Kind::kVisits && visits_.note(errand, block, place, 0)) {
      cursor_.release(*std::exchange(strand_.piece, nullptr));
      replays_.leave();
    }
  }
  // Were a sample's iteration replayed, it would be among others whose increments count.
  if (is_sample()) replays_.keep_iteration();
  visits_.stop_scouting();
}

// Once a thread has reported, it answers for what its visitors do in the reply to the last of them.
void Run::host(const std::shared_ptr<Party>& party) {
  reports_to_guest_ |= std::exchange(reported_, false);
  if (last_guest_) std::exchange(last_guest_, nullptr)->reply({});
  guests_.admit(party);
}

void Run::see_off(const Party& ended) {
  std::shared_ptr<Party> party = guests_.part_with(ended);
  if (reports_to_guest_ && guests_.empty()) {
    last_guest_ = std::move(party);
  } else {
    party->reply({});
  }
}

bool Run::start_guests() {
  const auto most = static_cast<Index>(kTurnNs / visit_ns_.value()) + 1;
  const double began_ns = launch_->age_ns();
  if (!has_room_to_wait() || !guests_.begin_turn(most)) return false;
  const double cpu_ns = thread_cpu_ns();
  while (guests_.has_next() && !launch_->is_over()) {
    start({.kind = Strand::Kind::kVisits});
    resume_ready();
  }
  const Index ran = most - guests_.left_in_turn();
  guests_.note_turn(ran, began_ns);
  relief_.note_work();
  // Short turns are taken together, as their first visitors find nothing in cache.
  timed_ns_ += thread_cpu_ns() - cpu_ns;
  timed_visitors_ += ran;
  if (timed_visitors_ >= kFewestTimed || (ran > 0 && timed_ns_ > kLongestUntimedNs))
    visit_ns_.add_time(
        std::exchange(timed_ns_, 0) / static_cast<double>(std::exchange(timed_visitors_, 0)),
        kMostVisitGrowth);
  return true;
}

const Party* Run::visitor_to(const workspace::BlockKey& key) const {
  const bool is_visit = strand_.kind == Strand::Kind::kVisits && strand_.depth == 0 &&
                        strand_.piece->party->visits().calls && guests_.block() == key;
  return is_visit ? strand_.piece->party : nullptr;
}

// The call is copied to the stack, because it may be suspended and then have to start again.
const std::byte* Run::call_here(const detail::Kernel& kernel, placement::Site& site, Bytes packed) {
  const auto* call = packed.data();
  const bool is_small = packed.size() <= kLargestCallInWindow;
  if (is_small)
    call = static_cast<std::byte*>(std::memcpy(alloca(packed.size()), call, packed.size()));
  has_long_visits_ = site.reads.value() >= kReadsOfALongVisit;
  begin_call(site, false);
  try {
    if (!is_small || !try_in_window(kernel, guests_.block(), call)) kernel.call(call);
  } catch (...) {
    end_call();
    fail_with_current_exception();
    throw;
  }
  end_call();
  return local_result_.data();
}

}  // namespace tarn::worker
