#include "worker/execute/team.hpp"

#include <cstdlib>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

using detail::context;

constexpr detail::Context kMembers{.in_body = true};

}  // namespace

Team::Team() : thread_(ThreadScheduler::current()), seat_(PinnedBlocks::seat()), bodys_(context) {}

void Team::RuntimeLock::begin() {
  taker_->team.mutex_.lock();
  context = taker_->team.bodys_;
  taker_->has_turn = true;
}

void Team::RuntimeLock::end(Member& member) {
  member.has_turn = false;
  member.team.bodys_ = std::exchange(context, kMembers);
  member.team.mutex_.unlock();
}

void Team::run_region(openmp::Fork fork, Work region, unsigned threads) {
  if (!Fibers::is_on_fiber() && own == nullptr) return fork(region);
  openmp::run_bodys_region(ThreadScheduler::current().launch().message().job.ambient, fork, region,
                           threads, run);
}

// A team that is disbanded is never freed, as its threads may still be running.
void Team::run(openmp::Fork fork, Work region) {
  Team* team = led = new Team;
  fork([team, region] { team->take_part(region); });
  context = team->bodys_;
  context.attention = true;  // In case the region has asked for it.
  delete std::exchange(led, nullptr);
}

void Team::take_part(Work region) {
  Member member{*this};
  ThreadScheduler::set_current(thread_);
  PinnedBlocks::share_seat(seat_);
  context = kMembers;
  own = &member;
  region();
  own = nullptr;
  context = {};
}

void Team::crash_unless_on_fiber() {
  if (Fibers::is_on_fiber()) return;
  if (own != nullptr && own->has_turn) RuntimeLock::end(*own);
  std::abort();
}

void Team::disband() {
  if (led == nullptr) [[likely]]
    return;
  Team& team = *std::exchange(led, nullptr);
  if (!team.mutex_.try_lock_for(std::chrono::seconds(kRecoverySeconds))) std::_Exit(EXIT_FAILURE);
  if (own == nullptr || !own->has_turn) context = team.bodys_;
  own = nullptr;
}

}  // namespace tarn::worker
